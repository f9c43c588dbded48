"""The cases that are Rust tests of known issues. `cargo test` alone passes them over."""

import re
import subprocess
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from .case import CASES, ROOT, Case, Stage, Wrong

MARK = re.compile(r'#\[ignore = "known issue"\]\s+fn (known_(\w+))\(')


def play(source: Path, test: str, _stage: Stage) -> Wrong | None:
    _, _, kind, name, *_ = source.parts
    target = ["--test", name.removesuffix(".rs")] if kind == "tests" else ["--lib"]
    # The whole workspace's features are those of a plain `cargo test`, so nothing is built twice.
    command = ["cargo", "test", "--locked", "--offline", "--workspace", *target, "--", "--ignored", test]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    if evidence := re.search(r"known issue: (.+)", done.stdout):
        return Wrong(evidence[1])
    if done.returncode or f"{test} ... ok" not in done.stdout:
        raise RuntimeError(done.stderr[-2000:] + done.stdout[-2000:])
    return None


def cases() -> Iterator[Case]:
    for path in sorted(path for top in ("crates", "rig") for path in (ROOT / top).rglob("*.rs")):
        source = path.relative_to(ROOT)
        for test, issue in MARK.findall(path.read_text()):
            yield Case(issue.replace("_", "-"), test, partial(play, source, test))


TESTS = list(cases())
CASES += TESTS
