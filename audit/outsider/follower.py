"""`export --follow` beside the cluster. It is killed again and again, and restarted as systemd would."""

import csv
import random
import signal
import subprocess
import threading
import time

from .cluster import Cluster
from .world import DRAIN, MINE, SECOND, now

LIVES_S = (0.5, 3, 20, 60)
"""Each life is drawn up to one of these, so that some kills strike its start."""


class Follower(threading.Thread):
    """Leaves its files in `followed-WHAT`, and notes when each appeared and when the follower ran."""

    def __init__(self, cluster: Cluster, what: str, start_ms: int) -> None:
        super().__init__(daemon=True)
        self.c, self.what, self.out, self.done = cluster, what, cluster.folder / f"followed-{what}", threading.Event()
        self.command = [str(cluster.binary), "export", "--follow", what, f"--from={start_ms}", f"--out={self.out}"]
        self.command += [f"--region={','.join(map(str, MINE))}", f"--dir={cluster.dir}"]
        self.rng, self.appeared = random.Random(what), dict[str, int]()

    def run(self) -> None:
        lives = []
        while not self.done.is_set():
            began = now()
            self.live(began + round(self.rng.uniform(0, self.rng.choice(LIVES_S)) * SECOND))
            lives.append((self.what, began, now()))
        for table, rows in ("lives", lives), ("arrivals", self.appeared.items()):
            with (self.c.folder / f"{table}-{self.what}.csv").open("w") as file:
                csv.writer(file).writerows(rows)
        gaps = [line for file in self.out.glob("gaps.csv") for line in file.read_text().splitlines()[1:]]
        self.c.fact("no-gaps", not gaps, f"the follower of {self.what} names the gaps {gaps[:3]}")

    def live(self, until: int) -> None:
        with (self.c.folder / f"follower-of-{self.what}.log").open("a") as log:
            process = subprocess.Popen(self.command, stdout=log, stderr=log, env=self.c.environment())
        while process.poll() is None and (now() < until or self.c.shared.mode.value >= DRAIN):
            self.look()
            if self.done.wait(0.1):
                break
        if process.poll() is None:
            process.send_signal(how := self.rng.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGTERM)))
            self.c.note(f"{how.name} the follower of {self.what}, which exits with {process.wait()}")
        else:
            self.c.note(f"the follower of {self.what} gave up")
            self.c.fact("alive", process.returncode == 2, f"the follower of {self.what} exited {process.returncode}")
            time.sleep(1)
        self.look()

    def look(self) -> None:
        for file in self.out.glob("*/*.parquet"):
            self.appeared.setdefault(str(file), now())

    def finish(self) -> None:
        self.done.set()
        self.join()
