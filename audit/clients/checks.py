"""The promises, as the clients saw them. promises.md describes each."""

import json
from collections import Counter
from collections.abc import Callable, Iterator
from itertools import pairwise
from pathlib import Path

from checker.record import SECOND, group
from device import FOLLOWING, OVERRULING
from harness import Json

from .orders import BRIEF_ORDER, BRIEF_S, DISARMED, MANUAL, RESTLESS, SETPOINT
from .play import SPEAKING, STUCK, WITNESS

SUMS = ("revision", "devices", "enrolled", "watt_eighths", "frequency_sum_mhz")


def lines(path: Path) -> list[Json]:
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


class History:
    def __init__(self, out: Path) -> None:
        self.api = group(lines(out / "api.jsonl"), lambda row: str(row["event"]))
        self.devices = {device: lines(out / f"device-{device}.jsonl") for device in [*SPEAKING, WITNESS]}
        self.sampled = {d: {e["time"]: e for e in self.events(d, "sampled")} for d in SPEAKING}
        self.verdicts = {d: {e["time"]: e for e in self.events(d, "acked")} for d in SPEAKING}
        self.saved = {d: {t: e for t, e in v.items() if e["verdict"] == "saved"} for d, v in self.verdicts.items()}

    def events(self, device: int, kind: str) -> list[Json]:
        return [event for event in self.devices[device] if event["event"] == kind]

    def __str__(self) -> str:
        saved = sum(map(len, self.saved.values()))
        applied = sum(len(self.events(device, "applied")) for device in SPEAKING)
        read = f"{len(self.api['aggregate'])} aggregates and {len(self.api['page'])} pages of readings"
        return f"{len(self.api['fault'])} faults, {saved} acks, {applied} commands, {read}"


def name(a: Json) -> str:
    return f"{a['kind']} {a['id']} at {a['window_start']}, by {a['source']} from {a['api']}"


def acked_is_readable(h: History) -> Iterator[str]:
    for final in h.api["afterwards"]:
        for device in SPEAKING:
            times = [row["time"] for row in final[str(device)]]
            lacking = [t for t in h.saved[device] if final["start"] <= t < final["end"] and t not in times]
            if lacking or len(set(times)) < len(times):
                yield f"device {device} from {final['api']}: lacks {lacking[:5]}, or has a reading twice"
            for row in final[str(device)]:
                sent = h.sampled[device].get(row["time"], {})
                if (row["power_w"], round(row["frequency_hz"] * 1000)) != (
                    sent.get("power_w"),
                    sent.get("frequency_mhz"),
                ):
                    yield f"device {device}: sent {sent}, but the API has {row}"
                if h.verdicts[device].get(row["time"], {}).get("verdict", "saved") != "saved":
                    yield f"device {device}: {row['time']} was refused, but is stored"


def pages_are_whole(h: History) -> Iterator[str]:
    """During a fault the API may fail, but an answer has all that was acked before the question."""
    for page in h.api["page"]:
        since_us = page["at_us"] - 25 * SECOND
        acks = h.saved[page["device"]]
        due = [t for t, ack in acks.items() if ack["at_us"] < page["asked_us"]]
        lacking = [t for t in due if h.sampled[page["device"]][t]["at_us"] > since_us and t not in page["times"]]
        if lacking:
            yield f"{page['api']} at {page['asked_us']} µs: lacks {len(lacking)} acked readings, such as {lacking[0]}"


def aggregates_add_up(h: History) -> Iterator[str]:
    for a in h.api["aggregate"]:
        share = a["devices"] / a["enrolled"] if a["enrolled"] else 0
        partial = a["devices"] * 10 < a["enrolled"] * 9 or not a["enrolled"]
        if not share - 2e-6 <= a["coverage"] <= share <= 1 or a["partial"] != partial:
            yield f"{name(a)}: {a['devices']} of {a['enrolled']}, coverage {a['coverage']}, partial {a['partial']}"
        if a["window_end"] - a["window_start"] != 200 or a["final"]:
            yield f"{name(a)}: ends at {a['window_end']}, final {a['final']}"


def aggregates_match_devices(h: History) -> Iterator[str]:
    """Every revision is the sum of some of the stored readings, and the last one of all of them."""
    for final in h.api["afterwards"]:
        stored = group((row for d in SPEAKING for row in final[str(d)]), lambda row: row["time"] // 200 * 200)
        last = [
            a | {"kind": "feeder", "source": "afterwards", "api": final["api"]}
            for a in final["feeders"]
            if a["id"] == final["feeder"]
        ]
        if [a["window_start"] for a in last] != list(range(final["start"], final["end"], 200)):
            yield f"{final['api']}: a window is missing afterwards"
        live = [a for a in h.api["aggregate"] if a["kind"] == "feeder" and a["api"] == final["api"]]
        for a in last + [a for a in live if final["start"] <= a["window_start"] < final["end"]]:
            sums = [(0, 0, 0)]
            for row in stored.get(a["window_start"], []):
                sums += [(n + 1, w + 8 * row["power_w"], f + round(row["frequency_hz"] * 1000)) for n, w, f in sums]
            stated = a["revision"], a["watt_eighths"], a["frequency_sum_mhz"]
            if stated not in (sums[-1:] if a["source"] == "afterwards" else sums) or a["devices"] != a["revision"]:
                yield f"{name(a)}: states {stated}; its devices' readings add up to {sums[-1]}"
            enrolled = sum(e["change"] for e in h.api["enrolment"] if e["from_ms"] <= a["window_start"])
            if a["enrolled"] != enrolled:
                yield f"{name(a)}: states {a['enrolled']} enrolled, not {enrolled}; stale is {a['stale']}"


def regions_match_feeders(h: History) -> Iterator[str]:
    for final in h.api["afterwards"]:
        for wholes, parts, length in (("region", "feeders", 200), ("seconds", "region", 1000)):
            pieces: dict[int, list[Json]] = {}
            for piece in final[parts]:
                pieces.setdefault(piece["window_start"] // length * length, []).append(piece)
            for a in final[wholes]:
                added = [sum(piece[key] for piece in pieces.get(a["window_start"], [])) for key in SUMS]
                if [a[key] for key in SUMS] != added:
                    yield f"{final['api']}: {a} is not the sum of its {parts}, {added}"
    for a, b in pairwise(h.api["afterwards"]):
        for x, y in zip(a["feeders"], b["feeders"], strict=False):
            if any(x[key] != y[key] for key in SUMS):
                yield f"the aggregators disagree: {x} and {y}"


def revisions_rise(h: History) -> Iterator[str]:
    streams = group(h.api["aggregate"], lambda a: (a["api"], a["source"], a["kind"], a["id"], a["window_start"]))
    for answers in streams.values():
        best = 0
        for a in answers:
            if a["revision"] < best:
                yield f"{name(a)}: revision {a['revision']} follows {best} at {a['at_us']} µs; stale is {a['stale']}"
            best = max(best, a["revision"])


def commands_rise(h: History) -> Iterator[str]:
    """On each device across its boots. And once any device has obeyed an epoch, none obeys an older one."""
    for device in SPEAKING:
        for a, b in pairwise(h.events(device, "applied")):
            if (b["epoch"], b["seq"]) <= (a["epoch"], a["seq"]):
                yield f"device {device}: applied {b} after {a}"
    applied = sorted((e for device in SPEAKING for e in h.events(device, "applied")), key=lambda e: e["at_us"])
    for a, b in pairwise(applied):
        if b["epoch"] < a["epoch"]:
            yield f"{b} was applied after {a}"


def commands_are_logged(h: History) -> Iterator[str]:
    sample = h.events(SPEAKING[0], "sampled")[0]
    offset_ms = sample["time"] - sample["at_us"] // 1000
    for final in h.api["afterwards"]:
        logged = {(c["epoch"], c["seq"]) for page in final["log"] for c in page["commands"]}
        vouched = {page["from"] // 1000 for page in final["log"] if not page["stale"]}
        for e in h.events(SPEAKING[0], "applied"):
            at_ms = e["at_us"] // 1000 + offset_ms
            if (e["epoch"], e["seq"]) not in logged and {(at_ms - 500) // 1000, (at_ms + 100) // 1000} <= vouched:
                yield f"{final['api']}: its log lacks ({e['epoch']}, {e['seq']}) of {at_ms}, and isn't stale"


def reverts_only_in_a_blackout(h: History) -> Iterator[str]:
    spans = zip(h.api["fault"], h.api["healed"], strict=True)
    start, end = next((fault["at_us"], healed["at_us"]) for fault, healed in spans if len(fault["nodes"]) > 6)
    for device in SPEAKING[:-1]:
        times = [event["at_us"] for event in h.events(device, "reverted")]
        if not any(start <= at <= start + 2_050_000 for at in times):
            yield f"device {device}: did not revert within 2 s of the blackout at {start} µs: {times}"
        yield from (f"device {device}: reverted needlessly at {at} µs" for at in times if not start <= at <= end)


def revoked_is_shut_out(h: History) -> Iterator[str]:
    revoked = next(e for e in h.api["enrolment"] if e["change"] < 0)
    for time in h.saved[SPEAKING[-1]]:
        if time >= revoked["from_ms"]:
            yield f"device {SPEAKING[-1]}: {time} was acked as saved after its revocation"


def orders_last_and_act_once(h: History) -> Iterator[str]:
    """Each order went to every aggregator, before the faults and again after them, under one key."""
    yield from (f"{o['api']}: {o['path']} gave {o['status']}" for o in h.api["order"] if o["status"] != 200)
    for seen in h.api["operated"]:
        regions = {region["id"]: region for region in seen["regions"]}
        if regions[DISARMED]["armed"] or regions[MANUAL]["activation"] != SETPOINT:
            yield f"{seen['api']}: an order is not in force: {regions[DISARMED]}, {regions[MANUAL]}"
        entries = [entry for entry in seen["log"] if not entry.endswith(f"region {RESTLESS}")]
        for word in ("disarm", "setpoint"):
            if (times := sum(word in entry for entry in entries)) != 1 + (word == "setpoint"):  # One is the brief one.
                yield f"{seen['api']}: the audit log has the {word} {times} times"


def setpoints_end_and_stops_hold(h: History) -> Iterator[str]:
    """An order has a second to reach the devices. The controller is killed just after each."""
    asked, given, stopped, resuming = (
        h.api[event][0]["at_us"] for event in ("setpoint asked", "setpoint given", "stopped", "resuming")
    )
    spans: list[tuple[str, int, int, Callable[[int | None], bool]]] = [
        ("during the setpoint", given + SECOND, asked + (BRIEF_S - 1) * SECOND, lambda order: order == BRIEF_ORDER),
        ("after the setpoint", given + BRIEF_S * SECOND + SECOND // 2, given + 5 * SECOND, lambda o: o != BRIEF_ORDER),
        ("during the stop", stopped + SECOND, resuming, lambda order: order is None),
        ("after the stop", resuming + SECOND, resuming + 2 * SECOND, lambda order: order is not None),
    ]
    for when, start, end, right in spans:
        orders = [e["order"] for e in h.events(SPEAKING[0], "applied") if start <= e["at_us"] <= end]
        if not orders or not all(map(right, orders)):
            yield f"{when}, device {SPEAKING[0]} had the orders {orders}"


def orders_bind(h: History) -> Iterator[str]:
    """A device knows that a command was issued after a certain time. By then, some orders had succeeded."""
    succeeded = [order for order in h.api["restless"] if order["status"] == 200]
    applied = h.events(WITNESS, "applied")
    if len(succeeded) < 50 or len({e["offset"] for e in applied}) < 50:
        yield f"only {len(succeeded)} orders succeeded, and device {WITNESS} applied {len(applied)} commands"
    for e in (e for e in applied if e["order"] is not None):
        binding = [order["value"] for order in succeeded if order["at_us"] < e["issued_after_us"]]
        asked = [order["value"] for order in h.api["restless"] if order["asked_us"] < e["at_us"]]
        if binding and (e["response"] or not e["offset"] or not binding[-1] <= e["offset"] <= asked[-1]):
            yield f"device {WITNESS} applied {e}, after the setpoint {binding[-1]} had succeeded"
    stopped, resuming = (h.api[event][0]["at_us"] for event in ("stopped", "resuming"))
    for device in h.devices:
        for e in h.events(device, "applied"):
            if stopped < e["issued_after_us"] and e["at_us"] < resuming and e["order"] is not None:
                yield f"device {device} applied {e}, after the emergency stop had succeeded at {stopped} µs"
    for seen in h.api["operated"]:
        entries = (entry for entry in seen["log"] if entry.endswith(f"region {RESTLESS}"))
        values = [round(float(entry.split()[1]) * 1000) for entry in entries]
        yield from (f"{seen['api']}: the setpoint {b} took effect after {a}" for a, b in pairwise(values) if b <= a)
        if unlogged := {order["value"] for order in succeeded} - set(values):
            yield f"{seen['api']}: the audit log lacks the setpoints {sorted(unlogged)[:5]}"


def stored_samples(h: History) -> Iterator[tuple[Json, dict[int, Json]]]:
    """Each last revision of the feeder, and what each device that it counts had sampled."""
    for final in h.api["afterwards"]:
        windows: dict[int, dict[int, Json]] = {}
        for device in SPEAKING:
            for row in (row for row in final[str(device)] if row["time"] in h.sampled[device]):
                windows.setdefault(row["time"] // 200 * 200, {})[device] = h.sampled[device][row["time"]]
        for a in (a for a in final["feeders"] if a["id"] == final["feeder"] and a["window_start"] in windows):
            yield a | {"kind": "feeder", "source": "afterwards", "api": final["api"]}, windows[a["window_start"]]


def following_is_true(h: History) -> Iterator[str]:
    """The cluster never shows control that no device obeys."""
    for a, samples in stored_samples(h):
        modes = Counter(sample["state"] & OVERRULING for sample in samples.values())
        true = modes[FOLLOWING], modes[OVERRULING], 0, sum(sample["power_w"] for sample in samples.values())
        stated = a["following_devices"], a["overruling_devices"], a["faulty_devices"], a["class_power_w"]["battery"]
        if stated != true:
            yield f"{name(a)}: following, overruling, faulty and watts are {stated}, and not {true}"
    for a in (a for a in h.api["aggregate"] if a["following_devices"] is not None and a["enrolled"]):
        counted = a["following_devices"] + a["overruling_devices"] + a["faulty_devices"]
        if a["following"] > a["following_devices"] / a["enrolled"] or counted > a["devices"]:
            yield f"{name(a)}: following {a['following']}, with {counted} counted of {a['devices']} heard"


def frequency_is_robust(h: History) -> Iterator[str]:
    """One meter says 55 Hz. Wherever most meters agree, the median is among them, to within a few mHz."""
    for a, samples in stored_samples(h):
        honest = [sample["frequency_mhz"] for device, sample in samples.items() if device != STUCK]
        if 2 * len(honest) > len(samples) and not min(honest) - 3 <= a["median_hz"] * 1000 <= max(honest) + 3:
            yield f"{name(a)}: the median is {a['median_hz']} Hz, and the honest meters said {honest}"
    for final in h.api["afterwards"]:
        feeders = group((a for a in final["feeders"] if a["id"] != final["feeder"]), lambda a: a["window_start"])
        for a in (a for a in final["region"] if not a["partial"]):
            medians = [f["median_hz"] for f in feeders[a["window_start"]] if f["devices"]]
            if not min(medians) - 0.01 <= a["median_hz"] <= max(medians) + 0.01:
                yield f"{final['api']}: {a['median_hz']} Hz at {a['window_start']}, but its feeders {medians}"


def tokens_are_enforced(h: History) -> Iterator[str]:
    for seen in h.api["operated"]:
        if seen["refusals"] != {"nobody": 401, "viewer": 403, "revoked": 401}:
            yield f"{seen['api']}: orders that it must refuse gave {seen['refusals']}"


def export_is_whole(h: History) -> Iterator[str]:
    final = h.api["afterwards"][0]
    stored = Counter((d, row["time"], row["power_w"]) for d in SPEAKING for row in final[str(d)])
    exported = Counter(tuple(row) for row in h.api["export"][0]["rows"])
    if exported != stored:
        yield f"the export lacks {list(stored - exported)[:3]}, and adds {list(exported - stored)[:3]}"


CHECKS = [
    acked_is_readable,
    pages_are_whole,
    aggregates_add_up,
    aggregates_match_devices,
    regions_match_feeders,
    revisions_rise,
    commands_rise,
    commands_are_logged,
    reverts_only_in_a_blackout,
    revoked_is_shut_out,
    orders_last_and_act_once,
    setpoints_end_and_stops_hold,
    orders_bind,
    following_is_true,
    frequency_is_robust,
    tokens_are_enforced,
    export_is_whole,
]
