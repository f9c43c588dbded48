"""Clients that work throughout the faults, and write down what they asked and got."""

import contextlib
import json
import random
import subprocess
import threading
from collections.abc import Callable
from functools import partial
from http.client import HTTPException

from clients.orders import exported_readings
from clients.reader import Journal
from device import clock
from harness import Deployment, Json

REGIONS = 6
EXACT = range(12, 12 + REGIONS)
"""Feeders of Python devices only, one in each region."""
SPEAKING = {feeder: [4_000_000_007 - feeder * 104_729_333, feeder * 7_919 + 1] for feeder in EXACT}
HERE, THERE, WANDERER = 18, 19, 2_222_222_223
"""Enrolments change these two feeders, of regions 0 and 1, and take one running device back and forth."""
BATCH = 300
FIELDS = ("id", "window_start", "revision", "watt_eighths", "devices", "enrolled", "coverage", "partial", "stale")


def brief(windows: list[Json]) -> list[list[object]]:
    return [[*(w[key] for key in FIELDS), w["final"], w["reserve_up_w"]] for w in windows]


class Clients:
    def __init__(self, cluster: Deployment, journal: Journal, past: range, now_ms: Callable[[], int]) -> None:
        self.cluster, self.journal, self.past, self.now_ms = cluster, journal, past, now_ms
        self.began, self.done, self.batches = now_ms(), threading.Event(), 0
        jobs: list[Callable[[], None]] = [self.enrol, self.export]
        jobs += [partial(job, name) for name in cluster.apis for job in (self.poll, self.look_back, self.follow)]
        self.threads = [threading.Thread(target=self.repeat, args=[job]) for job in jobs]
        for thread in self.threads:
            thread.start()

    def repeat(self, job: Callable[[], None]) -> None:
        while not self.done.wait(random.uniform(0.3, 1)):
            job()

    def ask(self, name: str, event: str, path: str, keep: Callable[[Json], Json], **facts: object) -> None:
        with contextlib.suppress(OSError, HTTPException):  # An error is no lie.
            asked_us = clock()
            answer = keep(self.cluster.get(path, self.cluster.apis[name]))
            self.journal.write(event, api=name, asked_us=asked_us, **facts, **answer)

    def windows(
        self, name: str, event: str, kind: str, ids: list[int], start: int, end: int, step: str = "200ms"
    ) -> None:
        path = f"/v1/{kind}/windows?ids={','.join(map(str, ids))}&from={start}&to={end}&step={step}"
        facts = {"kind": kind, "ids": ids, "start": start, "end": end, "step": step, "asked_ms": self.now_ms()}
        self.ask(name, event, path, lambda page: {"windows": brief(page["windows"]), "next": page["next"]}, **facts)

    def recent(self, name: str, start: int, end: int) -> None:
        """Some regions only, so that an answer can come while others have no owner."""
        regions = sorted(random.sample(range(REGIONS), random.choice([1, 2, REGIONS])))
        feeders = [f for f in (*EXACT, HERE, THERE) if f % REGIONS in regions]
        self.windows(name, "range", "feeders", feeders, start, end)
        self.windows(name, "range", "regions", regions, start, end)

        def commands(page: Json) -> Json:
            return {"pairs": [(c["epoch"], c["seq"]) for c in page["commands"]], "stale": page["stale"]}

        def readings(page: Json) -> Json:
            return {"times": [row["time"] for row in page["readings"]], "stale": page["stale"]}

        region, span = random.choice(regions), f"from={start}&to={end}"
        self.ask(
            name, "commands", f"/v1/commands?region={region}&{span}", commands, region=region, start=start, end=end
        )
        device = random.choice([WANDERER, SPEAKING[EXACT[region]][0]])
        self.ask(name, "page", f"/v1/devices/{device}/readings?{span}", readings, device=device, start=start, end=end)

    def poll(self, name: str) -> None:
        end = self.now_ms() // 200 * 200 - 400
        self.recent(name, end - 5_000, end)

        def current(page: Json) -> Json:
            reached = [region for region in page["regions"] if not region["unreachable"]]
            blank = [region for region in page["regions"] if region["unreachable"]]
            return {"windows": brief(reached), "unreachable": brief(blank)}

        self.ask(name, "current", "/v1/regions", current, kind="regions")

    def look_back(self, name: str) -> None:
        start = random.randrange(self.began, max(self.began + 1, self.now_ms() - 6_000)) // 200 * 200
        self.recent(name, start, start + 3_000)
        step, length = random.choice([("1min", 1_200_000), ("1s", 60_000), ("200ms", 20_000)])
        start = random.randrange(self.past.start, self.past.stop - length, 60_000)
        self.windows(name, "past", "regions", [random.randrange(REGIONS)], start, start + length, step)

    def follow(self, name: str) -> None:
        with contextlib.suppress(OSError, HTTPException):
            opened_us = clock()
            with self.cluster.open("/v1/regions/live", self.cluster.apis[name]) as stream:
                for line in stream:
                    if self.done.is_set():
                        return
                    if line.startswith(b"data:") and line.endswith(b"\n"):
                        windows = brief(json.loads(line[5:]).get("windows", []))
                        self.journal.write("live", api=name, asked_us=opened_us, kind="regions", windows=windows)

    def enrol(self) -> None:
        """A batch of new ids is enrolled, moved and revoked. Each file is sent until it succeeds."""
        self.batches += 1
        ids = [(self.batches * BATCH + n) * 2_654_435_761 % 2**32 for n in range(BATCH)]
        for action, feeder, wanderer, counts in (
            ("enrol", HERE, THERE, (BATCH, 1)),
            ("move", THERE, THERE, (0, BATCH + 1)),
            ("revoke", THERE, HERE, (1, 0)),
        ):
            rows = self.cluster.folder / "batch.csv"
            lines = [f"{device},{feeder},{action}" for device in ids] + [f"{WANDERER},{wanderer},move"]
            rows.write_text("\n".join(["device,feeder,action", *lines, ""]))
            asked_ms, errors = self.now_ms(), list[str]()
            while True:
                try:
                    from_ms = self.cluster.send_enrolment(rows)
                    break
                except subprocess.CalledProcessError as error:
                    errors.append(error.stderr)
                    if self.done.wait(0.5) and len(errors) > 20:
                        raise
            self.journal.write("enrolment", asked_ms=asked_ms, from_ms=from_ms, counts=counts, errors=errors)
            self.done.wait(random.uniform(1, 5))

    def export(self) -> None:
        end = self.now_ms() // 200 * 200 - 4_000
        start, path = max(self.began, end - 20_000) // 200 * 200, self.cluster.folder / "export.csv"
        with contextlib.suppress(subprocess.CalledProcessError):
            asked_us, span = clock(), ("--from", str(start), "--to", str(end), "--out", str(path))
            self.cluster.cli("export", "readings", "--feeder", ",".join(map(str, (*EXACT, HERE, THERE))), *span)
            self.journal.write("export", asked_us=asked_us, start=start, end=end, rows=exported_readings(path))
        self.done.wait(3)

    def stop(self) -> None:
        self.done.set()
        for thread in self.threads:
            thread.join()
