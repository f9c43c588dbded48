"""Plays parts side by side, each on cores, in a network and with a temporary folder of its own."""

import itertools
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path

from .parts import AUDIT, Outcome, Part, Step
from .results import Result

HUNG = 4
"""A step is ended after so many times its part's minutes, and five more."""
FINDING = re.compile(
    r"(?m)^ *(?:BROKEN|MISSED|BLIND|FAILED|WRONG|WORSE|NO VERDICT|TIMED OUT|VOID|FIXED|untried on-time"
    r"|the drill failed:|NORDLICHT_0_[0-9]) .*"
)


def ticks(cores: list[int]) -> tuple[int, int, int]:
    """For how long these cores have been busy, withheld by the host, and there at all."""
    lines = {name: rest for name, *rest in map(str.split, Path("/proc/stat").read_text().splitlines())}
    columns = zip(*(map(int, lines[f"cpu{core}"][:8]) for core in cores), strict=True)
    user, nice, system, idle, waiting, hard, soft, stolen = map(sum, columns)
    busy = user + nice + system + hard + soft
    return busy, stolen, busy + stolen + idle + waiting


def run(step: Step, cores: list[int], folder: Path, log: Path, limit_s: float) -> tuple[Outcome, str]:
    """Returns the outcome, and the output's findings and last line. Nothing outlives the step, or this process."""
    apart = ["setpriv", "--pdeathsig", "KILL", "taskset", "-c", ",".join(map(str, cores))]
    apart += ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    apart += ["--map-root-user"] * (os.getuid() != 0) + ["sh", "-c", 'ip link set lo up && "$@"', "sh"]
    settings = os.environ | {
        "PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin",
        "PYTHON": sys.executable,
        "PYTHONPATH": f"{AUDIT}:{AUDIT.parent}/examples",
    }
    # SeaweedFS's sockets in the temporary folder have fixed names, and a socket's path must be short.
    settings["TMPDIR"] = temporary = tempfile.mkdtemp(prefix="audit-")
    with log.open("w") as out:
        command = [*apart, *step.words]
        process = subprocess.Popen(command, cwd=folder, env=settings, stdin=subprocess.DEVNULL, stdout=out, stderr=out)
        try:
            process.wait(limit_s)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            print(f"\nIt was ended after {limit_s:.0f} s", file=out)
    outcome = step.verdict(process.returncode, output := log.read_text(errors="replace"))
    if outcome == Outcome.PASSED or not os.listdir(temporary):
        shutil.rmtree(temporary)
    lines = [*FINDING.findall(output)[:3], output.strip().rpartition("\n")[2]]
    return outcome, "; ".join(" ".join(line.split())[:160] for line in lines)


def play(part: Part, cores: list[int], out: Path) -> Result:
    """Keeps the output of each step, and all of the part's files unless it has passed."""
    home = next(it for n in itertools.count(1) if not (it := out / f"{part.name}.{n}").exists())
    (folder := home / "files").mkdir(parents=True)
    began, before = time.monotonic(), ticks(cores)
    limit_s = (HUNG * part.minutes + 5) * 60
    ends: list[tuple[Outcome, str]] = []
    for number, step in enumerate(part.steps, 1):
        if (folder / step.reads).exists() or ends[0][0] == Outcome.PASSED:
            ends.append(run(step, cores, folder, home / f"step-{number}.txt", limit_s))
    busy, stolen, total = (new - old for new, old in zip(ticks(cores), before, strict=True))
    worst = max((outcome for outcome, _ in ends), key=list(Outcome).index)
    if worst == Outcome.PASSED:
        shutil.rmtree(folder)
    said = "; ".join(text for outcome, text in ends if outcome != Outcome.PASSED) or ends[0][1]
    return Result(part.name, worst, said, time.monotonic() - began, len(cores), busy / total, stolen / total)


def play_all(parts: list[Part], free: list[int], out: Path, minutes: float) -> Iterator[Result]:
    """Starts the largest part that fits the free cores and the minutes that are left, those that check safety first."""
    waiting = [part for part in parts if part.cores <= len(free)]
    waiting.sort(key=lambda part: (not part.checks_safety, -part.minutes * part.cores))
    end = time.monotonic() + minutes * 60
    running: dict[Future[Result], list[int]] = {}
    with ThreadPoolExecutor(len(free)) as pool:
        while True:
            waiting = [part for part in waiting if time.monotonic() + part.minutes * 60 <= end]
            for part in list(waiting):
                if part.cores <= len(free) and part.checks_safety == waiting[0].checks_safety:
                    cores, free = free[: part.cores], free[part.cores :]
                    running[pool.submit(play, part, cores, out)] = cores
                    waiting.remove(part)
            if not running:
                return
            for done in wait(running, return_when=FIRST_COMPLETED).done:
                free = sorted(free + running.pop(done))
                yield done.result()
