"""Reads one aggregator's API without pause, and writes down every answer that differs from the last."""

import contextlib
import json
import threading
from collections.abc import Callable
from http.client import HTTPException
from pathlib import Path

from device import clock
from harness import Cluster, Json


class Journal:
    def __init__(self, path: Path) -> None:
        self.path, self.lock = path, threading.Lock()

    def write(self, event: str, **facts: object) -> None:
        with self.lock, self.path.open("a") as file:
            print(json.dumps({"event": event, "at_us": clock(), **facts}), file=file)


class Reader:
    def __init__(self, cluster: Cluster, api: str, journal: Journal, feeder: int, device: int) -> None:
        self.cluster, self.api, self.journal = cluster, api, journal
        self.feeder, self.device = feeder, device
        self.seen: dict[tuple[str, str, int, int], Json] = {}
        self.done = threading.Event()
        jobs = (self.poll_windows, self.poll_readings, self.follow_stream)
        self.threads = [threading.Thread(target=self.repeat, args=[job]) for job in jobs]
        for thread in self.threads:
            thread.start()

    def repeat(self, job: Callable[[], None]) -> None:
        while not self.done.wait(0.2):
            with contextlib.suppress(OSError, HTTPException):  # An error is no lie.
                job()

    def note(self, source: str, kind: str, windows: list[Json]) -> None:
        for window in windows:
            key = source, kind, window["id"], window["window_start"]
            if self.seen.get(key) != window:
                self.seen[key] = window
                self.journal.write("aggregate", api=self.api, source=source, kind=kind, **window)

    def poll_windows(self) -> None:
        for source, kind, path, key in (
            ("range", "feeder", f"/v1/feeders/windows?ids={self.feeder}&from=-30s", "windows"),
            ("range", "region", "/v1/regions/windows?from=-30s", "windows"),
            ("current", "region", "/v1/regions", "regions"),
        ):
            self.note(source, kind, self.cluster.get(path, self.api)[key])

    def poll_readings(self) -> None:
        asked_us = clock()
        page = self.cluster.get(f"/v1/devices/{self.device}/readings?from=-30s", self.api)
        times = [reading["time"] for reading in page["readings"]]
        self.journal.write("page", api=self.api, device=self.device, asked_us=asked_us, times=times)

    def follow_stream(self) -> None:
        with self.cluster.open(f"/v1/feeders/live?ids={self.feeder}", self.api) as stream:
            for line in stream:
                if self.done.is_set():
                    return
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    self.note("stream", "feeder", json.loads(line[5:]).get("windows", []))

    def stop(self) -> None:
        self.done.set()
        for thread in self.threads:
            thread.join()
