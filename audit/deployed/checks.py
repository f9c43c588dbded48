"""The promises, as the clients saw them. promises.md describes each."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

from checker.record import SECOND, group
from clients.checks import lines
from harness import Json

from .watch import EXACT, HERE, REGIONS, SPEAKING, THERE, WANDERER

STEPS = {"200ms": 200, "1s": 1_000, "1min": 60_000}
PUBLISHED_WITHIN = 2 * SECOND


class Window(NamedTuple):
    id: int
    start: int
    revision: int
    watt_eighths: int
    devices: int
    enrolled: int
    coverage: float
    partial: bool
    stale: bool
    final: bool
    reserve_up_w: float | None


def windows(rows: list[list[object]]) -> list[Window]:
    return [Window._make(row) for row in rows]


class History:
    def __init__(self, out: Path, doctor: Callable[[dict[str, list[Json]]], None] = lambda rows: None) -> None:
        self.rows = group(lines(out / "api.jsonl"), lambda row: str(row["event"]))
        doctor(self.rows)
        numbers = [WANDERER, *(device for ids in SPEAKING.values() for device in ids)]
        self.devices = {d: group(lines(out / f"device-{d}.jsonl"), lambda e: str(e["event"])) for d in numbers}
        self.sampled = {d: {e["time"]: e for e in events["sampled"]} for d, events in self.devices.items()}
        self.saved = {
            d: {e["time"]: e["at_us"] for e in events["acked"] if e["verdict"] == "saved"}
            for d, events in self.devices.items()
        }
        self.last = self.rows["afterwards"][0]
        self.span = range(self.last["start"], self.last["end"], 200)
        self.answers = sorted((a for e in ("range", "current", "live") for a in self.of(e)), key=lambda a: a["at_us"])
        self.truth = {kind: {(w.id, w.start): w for w in windows(self.last[kind])} for kind in ("feeders", "regions")}
        self.stored = group(
            ((int(device), *row) for device, rows in self.last["readings"].items() for row in rows),
            lambda row: (row[2], row[1] // 200 * 200),
        )
        """(device, time, feeder, watts), by feeder and window."""

    def of(self, event: str) -> list[Json]:
        return self.rows.get(event, [])

    def due(self, device: int, question: Json) -> set[int]:
        """What was acked before the question, in its range."""
        acks = self.saved[device].items()
        return {t for t, at_us in acks if question["start"] <= t < question["end"] and at_us < question["asked_us"]}

    def name(self, answer: Json) -> str:
        fault = max(
            (f for f in self.of("fault") if f["at_us"] <= answer["at_us"]), key=lambda f: f["at_us"], default=None
        )
        when = (
            f"{(answer['at_us'] - fault['at_us']) / SECOND:.2f} s into {fault['name']} {fault['owners']}"
            if fault
            else ""
        )
        return f"{answer['event']} {answer.get('kind', '')} from {answer.get('api')} at {answer['at_us']} µs, {when}"

    def __str__(self) -> str:
        events = ("fault", "enrolment", "range", "current", "live", "past", "commands", "page", "export")
        return ", ".join(f"{len(self.of(event))} {event}" for event in events)


def cluster_heals(h: History) -> Iterator[str]:
    yield from (f"{h.name(stuck)}: {stuck['cause']}" for stuck in h.of("stuck"))
    for healed in h.of("healed"):
        if healed["crashed"] or any(len(set(pair)) < 2 for pair in healed["sites"]):
            yield f"{h.name(healed)}: crashed {healed['crashed']}, owners in {healed['sites']}"
    yield from (f"{a['api']} shows the losses {a['losses']}" for a in h.of("afterwards") if a["losses"])
    for event in ("enrolment", "range", "current", "live", "past", "commands", "page", "export"):
        if len(h.of(event)) < 5:
            yield f"only {len(h.of(event))} requests of the kind {event} succeeded"


def acked_is_readable(h: History) -> Iterator[str]:
    for last in h.of("afterwards"):
        for device, acks in h.saved.items():
            stored = Counter((time, watts) for time, _, watts in last["readings"][str(device)])
            sent = Counter((time, e["power_w"]) for time, e in h.sampled[device].items())
            due = Counter((t, h.sampled[device][t]["power_w"]) for t in acks if last["start"] <= t < last["end"])
            if due - stored or stored - sent:
                yield f"{last['api']}, device {device}: lacks {list(due - stored)[:3]}, adds {list(stored - sent)[:3]}"


def backlog_drains(h: History) -> Iterator[str]:
    for device, sampled in h.sampled.items():
        if unsaved := [t for t in sampled if h.span.start <= t < h.span.stop and t not in h.saved[device]]:
            yield f"device {device}: {len(unsaved)} readings were never acked as saved, from {unsaved[0]}"


def pages_are_whole(h: History) -> Iterator[str]:
    for page in h.of("page"):
        lacking = h.due(page["device"], page) - set(page["times"])
        if (lacking and not page["stale"]) or len(set(page["times"])) < len(page["times"]):
            yield f"{h.name(page)}: device {page['device']} lacks {sorted(lacking)[:3]}, or has a reading twice"


def exports_are_whole(h: History) -> Iterator[str]:
    for export in h.of("export"):
        found = Counter((device, time) for device, time, _ in export["rows"])
        lacking = [(d, t) for d in h.saved for t in h.due(d, export) if (d, t) not in found]
        if lacking or max(found.values(), default=1) > 1:
            yield f"{h.name(export)}: lacks {len(lacking)}, such as {lacking[:3]}, or has a reading twice"


def aggregates_match_devices(h: History) -> Iterator[str]:
    """An answer sums some of the stored readings. Unless it is stale, those include all that were acked well before."""
    for answer in (a for a in h.of("range") if a["kind"] == "feeders"):
        for w in (w for w in windows(answer["windows"]) if w.start in h.span):
            sums = [(0, 0)]
            for device, time, _, watts in h.stored.get((w.id, w.start), []):
                due = not w.stale and h.saved[device].get(time, answer["at_us"]) < answer["asked_us"] - PUBLISHED_WITHIN
                sums = ([] if due else sums) + [(n + 1, total + 8 * watts) for n, total in sums]
            if (w.revision, w.watt_eighths) not in sums:
                yield f"{h.name(answer)}: {w}, but its readings allow {sums}"
    for key in ((feeder, start) for feeder in (*EXACT, HERE, THERE) for start in h.span):
        stored, last = h.stored.get(key, []), h.truth["feeders"].get(key)
        if not last or (last.revision, last.watt_eighths) != (len(stored), 8 * sum(row[3] for row in stored)):
            yield f"afterwards {last} has not the readings {stored} of {key}"


def aggregates_add_up(h: History) -> Iterator[str]:
    for answer in h.answers:
        for w in windows(answer["windows"]):
            share, last = w.devices / w.enrolled if w.enrolled else 0, h.truth[answer["kind"]].get((w.id, w.start))
            if not share - 2e-6 <= w.coverage <= share <= 1 or w.partial != (share < 0.9):
                yield f"{h.name(answer)}: {w}"
            elif last and (w.revision > last.revision or (w.final and w[:6] != last[:6])):
                yield f"{h.name(answer)}: {w}, and afterwards {last}"
            elif last and w.enrolled != last.enrolled and not w.stale:
                yield f"{h.name(answer)}: {w}, but {last.enrolled} were enrolled"


def aggregators_agree(h: History) -> Iterator[str]:
    """In the end each has the same whole windows, and a region is the sum of its feeders."""
    for last in h.of("afterwards"):
        for kind, truth in h.truth.items():
            found = windows(last[kind])
            if wrong := [w for w in found if w.stale or w[:8] != truth.get((w.id, w.start), ())[:8]]:
                yield f"{last['api']}: {len(wrong)} windows of {kind} are stale or differ, such as {wrong[0]}"
            if len(found) != len(h.span) * (THERE + 1 if kind == "feeders" else REGIONS):
                yield f"{last['api']}: has {len(found)} windows of {kind}, in {len(h.span)} times"
    parts = group(h.truth["feeders"].values(), lambda w: (w.id % REGIONS, w.start))
    for key, region in h.truth["regions"].items():
        added = tuple(map(sum, zip(*(w[2:6] for w in parts.get(key, [])), strict=True)))
        if region[2:6] != added:
            yield f"{region} is not the sum of its feeders, {added}"


def ranges_have_no_holes(h: History) -> Iterator[str]:
    for answer in h.of("range"):
        got = Counter((w.id, w.start) for w in windows(answer["windows"]))
        times = range(answer["start"], min(answer["asked_ms"] - 1_000, answer["next"] or answer["end"]), 200)
        if wrong := [(id, start) for start in times for id in answer["ids"] if got[id, start] != 1]:
            yield f"{h.name(answer)}: {len(wrong)} windows are missing or doubled, from {wrong[0]}"


def current_is_one_window(h: History) -> Iterator[str]:
    for answer in h.of("current"):
        blank = windows(answer["unreachable"])
        found = windows(answer["windows"]) + blank
        if len({w.start for w in found}) != 1 or len(found) != REGIONS or any(w.revision or not w.stale for w in blank):
            yield f"{h.name(answer)}: {found}"


def revisions_rise(h: History) -> Iterator[str]:
    """Against the same stream, or any answer that came before the question. Lost disks are no excuse."""
    best: dict[tuple[str, str, int, int], list[tuple[int, int, int]]] = {}
    for answer in h.answers:
        for w in windows(answer["windows"]):
            if answer["event"] == "live" and w.stale and not w.revision:
                continue  # The region is unreachable.
            seen = best.setdefault((answer["api"], answer["kind"], w.id, w.start), [])
            earlier = (n for n, at_us, asked_us in seen if at_us < answer["asked_us"] or asked_us == answer["asked_us"])
            if w.revision < (highest := max(earlier, default=0)):
                yield f"{h.name(answer)}: {w} follows revision {highest}"
            seen.append((w.revision, answer["at_us"], answer["asked_us"]))


def past_stays(h: History) -> Iterator[str]:
    written = {row["step"]: group(windows(row["windows"]), lambda w: w.id) for row in h.of("written")}
    for answer in h.of("past"):
        truth = written[answer["step"]][answer["ids"][0]]
        first, last = (bisect_left(truth, answer[end], key=lambda w: w.start) for end in ("start", "end"))
        got = {w.start: w for w in windows(answer["windows"])}
        wrong = [
            w for w in truth[first:last] if w.start not in got or (got[w.start][:6] != w[:6] and not got[w.start].stale)
        ]
        if wrong:
            yield f"{h.name(answer)}: {len(wrong)} by {answer['step']} differ: {got.get(wrong[0].start)} for {wrong[0]}"


def megawatts_stay(h: History) -> Iterator[str]:
    """They can't be counted again, so only the owners keep them. If both die at once, that may take the last 20 s."""
    sample = next(iter(h.sampled[WANDERER].values()))
    excused: list[tuple[int, int]] = []
    for kill in h.of("kill"):
        owners = [healed["owners"] for healed in h.of("healed") if healed["at_us"] < kill["at_us"]][-1]
        at_ms = (kill["at_us"] - sample["at_us"]) // 1000 + sample["time"]
        excused += [(region, at_ms) for region, pair in enumerate(owners) if set(pair) <= set(kill["nodes"])]
    answers = (windows(a["windows"]) for a in h.of("range") if a["kind"] == "regions")
    known = {(w.id, w.start) for answer in answers for w in answer if w.reserve_up_w}
    for last in h.of("afterwards"):
        lost = [w for w in windows(last["regions"]) if not w.reserve_up_w and (w.id, w.start) in known]
        if lost := [
            w for w in lost if not any(w.id == r and -1_000 < at_ms - w.start < 20_000 for r, at_ms in excused)
        ]:
            yield f"{last['api']}: {len(lost)} windows had a reserve and have none, from {lost[0]} to {lost[-1]}"


def commands_are_logged(h: History) -> Iterator[str]:
    """A page that isn't stale has what a device applied. In the end only a controller's death leaves a gap."""
    for region in range(REGIONS):
        events = h.devices[SPEAKING[EXACT[region]][0]]
        samples, applied = events["sampled"], []
        for e in events["applied"]:
            sample = samples[min(bisect_left(samples, e["at_us"], key=lambda s: s["at_us"]), len(samples) - 1)]
            issued_after, at = (
                (e[key] - sample["at_us"]) // 1000 + sample["time"] for key in ("issued_after_us", "at_us")
            )
            applied.append((issued_after - 300, at + 300, e["at_us"], (e["epoch"], e["seq"])))
        for page in (p for p in h.of("commands") if p["region"] == region and not p["stale"]):
            logged, asked_us = {tuple(pair) for pair in page["pairs"]}, page["asked_us"] - PUBLISHED_WITHIN
            due = [pair for a, b, at_us, pair in applied if page["start"] <= a and b < page["end"] and at_us < asked_us]
            if lacking := [pair for pair in due if pair not in logged]:
                yield f"{h.name(page)}: region {region} lacks {len(lacking)} of {len(due)}, from {lacking[0]}"
        deaths = [kill["at_us"] for kill in h.of("kill") if any("controller" in name for name in kill["nodes"])]
        for last in h.of("afterwards"):
            logged = {(epoch, seq) for of, epoch, seq in last["commands"] if of == region}
            calm = [row for row in applied if not any(abs(row[2] - at_us) < 2 * SECOND for at_us in deaths)]
            if lost := [
                row for row in calm if last["start"] <= row[0] and row[1] < last["end"] and row[3] not in logged
            ]:
                yield f"{last['api']}: region {region} lacks {len(lost)} commands, from {lost[0]} to {lost[-1]}"


def enrolments_are_whole(h: History) -> Iterator[str]:
    """Each file counts wholly from the stated window on. One that had to be sent again may count from before."""
    files = [{"asked_ms": 0, "from_ms": 0, "counts": [1, 0], "errors": []}, *h.of("enrolment")]
    for start in h.span:
        certain = max(at for at, file in enumerate(files) if file["from_ms"] <= start)
        allowed = [files[certain], *(f for f in files[certain:] if f["errors"] and f["asked_ms"] <= start)]
        stated = [w.enrolled for feeder in (HERE, THERE) if (w := h.truth["feeders"].get((feeder, start)))]
        if stated not in [file["counts"] for file in allowed]:
            yield f"window {start}: {stated} are enrolled, after {files[certain]}"


CHECKS = [
    cluster_heals,
    acked_is_readable,
    backlog_drains,
    pages_are_whole,
    exports_are_whole,
    aggregates_match_devices,
    aggregates_add_up,
    aggregators_agree,
    ranges_have_no_holes,
    current_is_one_window,
    revisions_rise,
    past_stays,
    megawatts_stay,
    commands_are_logged,
    enrolments_are_whole,
]
