"""`nordlicht export --follow`, and its rows as DuckDB reads them."""

import json
import signal
import subprocess
from collections.abc import Mapping, Sequence
from typing import Any

import duckdb

from .api import now_ms
from .cluster import Cluster
from .fleet import Fleet
from .waiting import wait_for


class Follower:
    """It runs from its making. Its files, or its cursor and its lines, are under its name in the cluster's folder."""

    def __init__(self, cluster: Cluster, name: str, *options: object, to_pipe: bool = False) -> None:
        self.out, self.log = cluster.folder / name, cluster.folder / f"{name}.log"
        self.lines = cluster.folder / f"{name}.jsonl" if to_pipe else None
        where = ["--out", "-", "--cursor", self.out] if to_pipe else ["--out", self.out]
        self.command = list(map(str, [cluster.binary, "export", "--follow", *options, *where, "--dir", cluster.dir]))
        self.start()

    def start(self) -> None:
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE if self.lines else log, stderr=log)
        if self.lines and self.process.stdout:
            with self.lines.open("a") as lines, self.process.stdout as pipe:
                self.reader = subprocess.Popen(["cat"], stdin=pipe, stdout=lines)

    def end(self, how: signal.Signals = signal.SIGKILL) -> int:
        self.require_running()
        self.process.send_signal(how)
        if self.lines:
            self.reader.wait()
        return self.process.wait()

    def require_running(self) -> None:
        assert self.process.poll() is None, f"{self.out.name} has ended: {self.log.read_text()}"

    def wait_for_rows(self) -> None:
        wait_for(f"the first rows of {self.out.name}", lambda: query(f"from {union([self])} limit 1"))

    def failure(self) -> str:
        """Waits for it to exit 2, and returns what it said last."""
        wait_for(f"the end of {self.out.name}", lambda: self.process.poll() is not None)
        assert self.process.returncode == 2, f"it exited {self.process.returncode}: {self.log.read_text()}"
        return self.log.read_text().splitlines()[-1]

    def whole_until(self) -> int:
        self.require_running()
        cursor = self.out / ("cursor.json" if self.lines else ".cursor/cursor.json")
        return int(json.loads(cursor.read_text())["whole_until"])

    def gaps(self) -> list[tuple[int, int, str, list[int]]]:
        """From, to, the cause and the feeders."""
        if not (file := self.out / "gaps.csv").exists():
            return []
        return query(f"""select epoch_ms("from"), epoch_ms("to"), cause, string_split(ids, ' ')::int[]
                         from read_csv('{file}', types = {{'ids': 'text'}})""")

    def table(self) -> str:
        """For a query. Reading it is an error until it has rows."""
        if self.lines:
            return f"(from read_ndjson('{self.lines}'))"
        return f"(from '{self.out}/*/*.parquet')"


def query(sql: str) -> list[Any]:
    """An `OSError` says that there is nothing to read yet, or that a line is being written."""
    try:
        return duckdb.connect(config={"threads": 1}).execute("set enable_progress_bar = false").sql(sql).fetchall()
    except (duckdb.IOException, duckdb.InvalidInputException, duckdb.BinderException) as error:
        raise OSError(str(error)) from error


def union(followers: Sequence[Follower]) -> str:
    for follower in followers:
        follower.require_running()
    return f"({' union all '.join(follower.table() for follower in followers)})"


def acked_until(cluster: Cluster, fleet: Fleet) -> int:
    """The present, once every earlier reading of the fleet is acked."""
    end = wait_for("the time", lambda: now_ms(cluster)) // 200 * 200

    def is_done() -> bool:
        with fleet.lock:
            return all(min([*it.unacked, it.window]) * 200 >= end for it in fleet.devices.values())

    wait_for("the last acks", is_done)
    return end


def compare(table: str, acked: Mapping[int, Sequence[int]], until_ms: int) -> tuple[int, int]:
    """Of the time before `until_ms`: how many acked readings have no row, and how many rows are none or repeat one."""
    ids = ",".join(map(str, acked))
    rows = query(f"select device, epoch_ms(time) from {table} where device in ({ids}) and epoch_ms(time) < {until_ms}")
    wanted = {(device, time) for device, times in acked.items() for time in list(times) if time < until_ms}
    return len(wanted - set(rows)), len(rows) - len(wanted & set(rows))
