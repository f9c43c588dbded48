"""One way to break each promise in a record. A doctor changes a copy, and as little as it can.

Some findings are excused by faults, so those doctors put their damage at a time that has no excuse.
"""

from dataclasses import replace
from itertools import pairwise

from .case import Case
from .health import overlaps
from .on_time import allowances
from .record import MS, NEVER, SECOND, Fault, Record
from .rows import (
    Act,
    Claim,
    Command,
    Copy,
    Event,
    Frequency,
    Glide,
    Grant,
    Offered,
    Page,
    PastFile,
    PastMinute,
    Published,
    Reading,
    Response,
    Reversion,
    Sealed,
    Shift,
    Signed,
    Step,
    Stored,
    Trip,
)

FAR_FUTURE = 10**6 * SECOND


def swap(rows: list[Stored], old: Stored, new: Stored) -> list[Stored]:
    return [new if row is old else row for row in rows]


def full_cell(r: Record) -> Stored:
    """Stored readings that were all acked."""
    cells = Case(r).cells.values()
    return next(c.row for c in cells if c.row and not c.deleted and c.stored == c.acked)


def final(r: Record) -> Published:
    return max(r.published, key=lambda p: (p.afterwards, p.feeder is not None, p.readings))


def republish(r: Record, aggregate: Published) -> Record:
    return replace(r, published=[*r.published, aggregate._replace(at_us=FAR_FUTURE)])


def add_command(r: Record, command: Command) -> Record:
    return replace(r, commands=[*r.commands, command])


def sign(r: Record, command: Command, before_us: int) -> Record:
    """Adds the command as a new one, signed so long before it was received."""
    c = command._replace(seq=command.seq + 10**6)
    note = Signed(r.run["host"], c.received_us - before_us, c.region, c.epoch, c.seq)
    return add_command(replace(r, signed=[*r.signed, note]), c)


def unexcused(r: Record) -> tuple[Record, int]:
    """A time at which region 0 has no excuse for a second. Only if there is none, the faults are dropped."""
    case = Case(r)
    busy = allowances(case, 0) + [(s.at_us, s.at_us) for s in r.steps if s.region == 0]
    for at_us in range(0, r.duration_us - SECOND, 100 * MS):
        if not overlaps(busy, at_us - 300 * MS, at_us + SECOND):
            return r, at_us
    return replace(r, faults=[], steps=[]), 0


def remove_reading(r: Record) -> Record:
    row = full_cell(r)
    return replace(r, stored=swap(r.stored, row, row._replace(readings=row.readings - 1)))


def drop_a_twin(r: Record) -> Record:
    cell = next(c for c in Case(r).cells.values() if c.row and not c.deleted and not c.row.conflicts)
    twins = [Reading(cell.feeder, cell.window, 0, 0, 200, power_w, 50_000, 0, 0, "acked", 0) for power_w in (1, 2)]
    return replace(r, readings=[*r.readings, *twins])


def remove_copy(r: Record) -> Record:
    row = full_cell(r)
    return replace(r, faults=[], stored=swap(r.stored, row, row._replace(single=1)))


def sync_after_ack(r: Record) -> Record:
    row = full_cell(r)
    disks = [disk._replace(witnessed=True) for disk in r.disks]
    return replace(r, faults=[], disks=disks, stored=swap(r.stored, row, row._replace(synced_us=FAR_FUTURE)))


def store_twice(r: Record) -> Record:
    row = full_cell(r)
    return replace(r, stored=swap(r.stored, row, row._replace(repeats=1)))


def change_one_watt(r: Record) -> Record:
    row = full_cell(r)
    return replace(r, stored=swap(r.stored, row, row._replace(watt_eighths=row.watt_eighths + 8)))


def drop_silently(r: Record) -> Record:
    return replace(r, windows=[r.windows[0]._replace(sampled=r.windows[0].sampled + 1), *r.windows[1:]])


def leave_unacked(r: Record) -> Record:
    """After a restore: every node stops, and every coordinator gets an old disk."""
    nodes = [f"{role[:-1]}:{number}" for role, count in r.run["cluster"].items() for number in range(count)]
    coordinators = [node for node in nodes if node.startswith("coordinator")]
    faults = [Fault("kill", 0, MS, nodes), Fault("kill", 0, MS, coordinators, disk="old")]
    return replace(r, faults=faults, windows=[r.windows[0]._replace(held=r.windows[0].held + 1), *r.windows[1:]])


def apply_again(r: Record) -> Record:
    event = next(event for event in r.events if event.event == "applied")
    return replace(r, events=[*r.events, event])


def grant(r: Record, epoch: int, at_us: int) -> Record:
    coordinators = range(r.run["cluster"]["coordinators"])
    return replace(r, grants=r.grants + [Grant(r.run["host"], at_us, c, 0, epoch, 0, 1) for c in coordinators])


def last_command(r: Record) -> Command:
    return max((command for command in r.commands if command.region == 0), key=lambda c: (c.epoch, c.seq))


def depose_early(r: Record) -> Record:
    command = last_command(r)
    return grant(r, command.epoch + 1, command.last_applied_us - Case(r).clock_error_us - 1)


def invent_epoch(r: Record) -> Record:
    return add_command(r, last_command(r)._replace(epoch=2**63))


def grant_again(r: Record) -> Record:
    return grant(r, last_command(r).epoch, FAR_FUTURE)


def double_total(r: Record) -> Record:
    p = final(r)
    return republish(r, p._replace(watt_eighths=2 * p.watt_eighths + 8, power_w=2 * p.power_w + 1))


def round_up(r: Record) -> Record:
    p = final(r)
    return republish(r, p._replace(coverage=p.devices / p.enrolled + 1e-6))


def hide_partial(r: Record) -> Record:
    p = final(r)
    return republish(r, p._replace(devices=(p.enrolled * 9 - 1) // 10, partial=False))


def lower_revision(r: Record) -> Record:
    p = final(r)
    return republish(r, p._replace(readings=p.readings - 1, stale=False))


def change_a_final_median(r: Record) -> Record:
    p = final(r)._replace(final=True)
    return republish(republish(r, p), p._replace(aggregator=p.aggregator + 1, median_hz=(p.median_hz or 50) + 0.001))


def keep_a_mark(r: Record) -> Record:
    """It is still there just over 3 s after a gateway's restart."""
    late_us = 3 * SECOND + Case(r).stall_us + MS
    restart = Fault("kill", FAR_FUTURE - late_us - SECOND, FAR_FUTURE - late_us, ["gateway:0"])
    return replace(republish(r, final(r)._replace(stale=True)), faults=[restart])


def step_the_clock(r: Record) -> Record:
    """Servers and devices lose power and wall clocks are set back, but cluster time leaps ahead."""
    last = max(r.windows, key=lambda w: w.window)
    nodes = [f"{role[:-1]}:{number}" for role, count in r.run["cluster"].items() for number in range(count)]
    start, end, fleet = last.start_us + MS, last.start_us + SECOND, sum(part["devices"] for part in r.parts)
    faults = [Fault("kill", start, end, nodes), Fault("off", start, end, [], devices=fleet)]
    step = f'fault = [{{ at = {(start + MS) / SECOND}, do = "clock", node = "all", step_s = -120 }}]'
    after = last._replace(window=last.window + 10, start_us=end)
    return replace(r, run=r.run | {"scenario": step}, faults=faults, windows=[*r.windows, after])


def publish_before_sync(r: Record) -> Record:
    row = full_cell(r)
    p = final(r)._replace(region=r.region_of(row.feeder), feeder=row.feeder, window=row.window, readings=row.readings)
    stored = swap(r.stored, row, row._replace(synced_us=FAR_FUTURE + SECOND))
    return replace(republish(r, p), faults=[], disks=[d._replace(witnessed=True) for d in r.disks], stored=stored)


def skip_window(r: Record) -> Record:
    window = max(w.window for w in r.windows if w.start_us < r.duration_us)
    return replace(r, faults=[], published=[p for p in r.published if (p.feeder, p.window) != (0, window)])


def answer_late(r: Record) -> Record:
    r, at_us = unexcused(r)
    answers = [Response(-1, None, "applied", 50 * MS, 98), Response(-1, None, "applied", 101 * MS, 2)]
    steps = [step for step in r.steps if round(step.at_us, -3) != at_us]
    return replace(r, steps=[*steps, Step(-1, 0, at_us, 50, 49, at_us)], responses=r.responses + answers)


def calm(r: Record) -> Record:
    """The record as if no fault had struck, and region 0 had always been heard and had an owed device."""
    heard = [row._replace(from_us=-NEVER, until_us=NEVER - 1) for row in r.heard]
    return replace(r, faults=[], heard=heard, shifts=[*r.shifts, Shift(-FAR_FUTURE, 0, 0, 1)])


def ignore_the_grid(r: Record) -> Record:
    fleet = sum(part["devices"] for part in r.parts)
    r = calm(r)
    return replace(r, shifts=[*r.shifts, Shift(0, 0, None, fleet // 50 + 1)])


def take_over_late(r: Record) -> Record:
    """The holder is only delayed, and goes on commanding until its successor does."""
    case, start = Case(r), r.duration_us - SECOND
    fault = Fault("cut", start, NEVER, [str(case.holder(0, start))], ["coordinator"], delay_us=150 * MS)
    cluster = r.run["cluster"] | {"controllers": r.run["cluster"]["controllers"] + 1}
    successor = last_command(r)._replace(epoch=2**63, first_applied_us=start + 501 * MS + case.clock_error_us)
    before = [c for c in r.commands if c.first_applied_us < start]
    return replace(calm(r), run=r.run | {"cluster": cluster}, faults=[fault], commands=[*before, successor])


def skip_renewals(r: Record) -> Record:
    return replace(calm(r), commands=[c for c in r.commands if not 0 < c.first_applied_us < 500 * MS])


def move_lease(r: Record) -> Record:
    """Its holder gets it anew."""
    grants = [row._replace(controller=0) for row in r.grants]
    return grant(replace(calm(r), grants=grants), last_command(r).epoch + 1, 1)


def hold_too_long(r: Record) -> Record:
    c = last_command(r)
    return add_command(r, c._replace(last_followed_us=c.received_us + 2051 * MS))


def follow_after_reboot(r: Record) -> Record:
    events = [Event(FAR_FUTURE, 0, 0, "applied", 1, 1), Event(FAR_FUTURE + MS, 0, 0, "off", None, None)]
    reading = Reading(0, 0, 0, 0, 200, 0, 50_000, 4, FAR_FUTURE + SECOND + r.lag_us(1.0), "acked", None)
    return replace(r, events=r.events + events, readings=[*r.readings, reading])


def renew_blindly(r: Record) -> Record:
    deaf_from = max(row.until_us for row in r.heard)
    return sign(r, last_command(r)._replace(received_us=deaf_from + 1600 * MS + Case(r).clock_error_us), 0)


def revert_needlessly(r: Record) -> Record:
    r, at_us = unexcused(r)
    return replace(r, reversions=[*r.reversions, Reversion(at_us, r.feeders_of(0)[0], True, 1)])


def hide_reversion(r: Record) -> Record:
    return replace(calm(r), events=[Event(MS - 2 * SECOND, 0, 0, "applied", 1, 1)])


def excuse_device(r: Record) -> Record:
    fleet = sum(part["devices"] for part in r.parts)
    return replace(r, faults=[], shifts=[Shift(-SECOND, 0, 0, fleet), Shift(0, 0, 0, -1)])


def command_at(r: Record, hz: float, activation: int) -> Record:
    r = replace(r, frequency=[*r.frequency, Frequency(FAR_FUTURE, 0, hz)])
    return sign(r, last_command(r)._replace(activation=activation, received_us=FAR_FUTURE + 2 * SECOND), 200 * MS)


def activate_falsely(r: Record) -> Record:
    """It is signed on a quiet grid, and read only once an event has begun."""
    r = command_at(r, 50.0, 1)
    return replace(r, frequency=[*r.frequency, Frequency(FAR_FUTURE + 19 * SECOND // 10, 0, 49.7)])


def push_the_wrong_way(r: Record) -> Record:
    return command_at(r, 49.7, -1000)


def overload(r: Record) -> Record:
    """All the while, readings take 430 ms to every gateway."""
    r, at_us = unexcused(r)
    gateways = [f"gateway:{number}" for number in range(r.run["cluster"]["gateways"])]
    r = replace(r, faults=[*r.faults, Fault("cut", -SECOND, NEVER, gateways, ["devices"], delay_us=430 * MS)])
    feeder = r.feeders_of(0)[0]
    load = round(1.03 * r.run["feeders"][feeder]["limit_w"]) + 1
    row = r.windows[0]._replace(feeder=feeder, start_us=at_us, load_w=load, batteries=9, batteries_full_up=0)
    return replace(r, windows=r.windows + [row._replace(window=window) for window in range(11)])


def crash(r: Record) -> Record:
    return replace(r, run=r.run | {"crashes": [*r.run["crashes"], {"node": "relay:0", "cause": "doctored"}]})


def fail_fault(r: Record) -> Record:
    return replace(r, faults=[*r.faults, Fault("pause", 0, 0, [], failed="doctored")])


def remove_command(r: Record) -> Record:
    return replace(r, commands=r.commands[1:])


def remove_window_row(r: Record) -> Record:
    gone = next(reading for reading in r.readings if reading.outcome == "acked")
    return replace(r, windows=[w for w in r.windows if (w.feeder, w.window) != (gone.feeder, gone.window)])


def flatter_report(r: Record) -> Record:
    report = r.report or {"readings": {}, "edges": [], "takeover_ms": None, "wrong_way_ms": None}
    return replace(r, report=report | {"simulator_lag_p99_ms": r.lag_us(0.99) / MS * 0.9 - 0.001})


def skip_samples(r: Record) -> Record:
    inside = [w for w in r.windows if 0 <= w.start_us < r.duration_us - SECOND]
    return replace(r, faults=[], windows=[w._replace(sampled=w.sampled // 9) for w in inside])


def remove_noise(r: Record) -> Record:
    return replace(r, readings=[reading._replace(power_w=reading.power_w // 100) for reading in r.readings])


def back_date(r: Record) -> Record:
    scenario = 'fleet = { links = "home" }'
    events = [event._replace(at_us=event.at_us - SECOND) for event in r.events]
    return replace(r, run=r.run | {"scenario": scenario}, events=events)


def order_needlessly(r: Record) -> Record:
    feeders = [r.run["feeders"][0] | {"devices": 1_000}, *r.run["feeders"][1:]]
    event = Event(FAR_FUTURE, 0, 0, "applied", 1, 1, activation=0, order=1)
    return replace(r, run=r.run | {"feeders": feeders, "scenario": "[fleet]"}, faults=[], events=[event])


def raise_the_floor(r: Record) -> Record:
    readings = dict.fromkeys(("acked_per_s", "per_server_cpu_s", "peak_offered_per_s", "ack_p99_ms", "bytes_each"))
    report = (r.report or {"readings": readings}) | {
        "edges": [{"at": 1.0, "floor_p99_ms": 44.3 + Case(r).clock_error_us / MS}]
    }
    steps = [Step(-1, 0, SECOND, 50, 49, SECOND, SECOND + 4 * MS)]
    return replace(r, report=report, steps=steps, trips=[Trip(-1, 40 * MS, 100)])


def shrink_feeder(r: Record) -> Record:
    first, *others = r.run["feeders"]
    return replace(r, run=r.run | {"feeders": [first | {"devices": first["devices"] - 7}, *others]})


def slow_the_meters(r: Record) -> Record:
    return replace(r, parts=[part | {"meter_delay_us": r.meter_delay_us + 5 * MS} for part in r.parts])


def skip_fault(r: Record) -> Record:
    """It is undone too early."""
    scenario = f'fault = [{{ at = 0, until = {r.run["duration_s"]}, do = "pause", node = "relay:0" }}]'
    faults = [Fault("pause", 0, r.duration_us - 2 * MS, ["relay:0"])]
    return replace(r, run=r.run | {"scenario": scenario}, faults=faults)


def bend_the_grid(r: Record) -> Record:
    frequency = [Frequency(0, 0, 49.702)]
    return replace(r, run=r.run | {"scenario": "grid = [{ at = 0, hz = 49.7, regions = [0] }]"}, frequency=frequency)


def thin_the_flood(r: Record) -> Record:
    fleet = sum(part["devices"] for part in r.parts)
    run = r.run | {"duration_s": 3, "scenario": 'fault = [{ at = 0, do = "flood", devices = {}, factor = 10 }]'}
    offered = [Offered(second * SECOND, 44 * fleet) for second in range(3)]
    return replace(r, run=run, faults=[Fault("flood", 0, NEVER, [], devices=fleet)], offered=offered)


def keep_pushing(r: Record) -> Record:
    """The simulator has not noticed."""
    acts = [Act(0, 0, 0, 1000, True, 0), Act(320 * MS, 0, 0, 0, True, 0)]
    return replace(r, run=r.run | {"scenario": ""}, frequency=[], delays=[], acts=acts)


def ignore_the_meter(r: Record) -> Record:
    first = Reading(0, 0, 0, 0, 200, 0, 50_000, 4, SECOND, "acked", None)
    readings = [first, first._replace(window=1, sampled_us=SECOND + 200 * MS)]
    return replace(r, faults=[], delays=[], readings=readings, events=[Event(0, 0, 0, "applied", 1, 1, 1000, 1000)])


def trail_a_ramp(r: Record) -> Record:
    """The fleet is 120 ms behind a fall of 0.5 Hz a second, which `tracks_the_grid` allows."""
    case, feeders = Case(r), [feeder | {"devices": 1_000} for feeder in r.run["feeders"]]
    course = [Frequency(ms * MS, 0, 50 - ms / 2000) for ms in range(400)]
    orders = [(row.at_us + 120 * MS + r.meter_delay_us, round(case.law(0, row.hz))) for row in course]
    shifts = [Shift(-SECOND, 0, 0, 1)]
    for (_, before), (at_us, after) in pairwise(orders):
        shifts += [Shift(at_us, 0, before, -1), Shift(at_us, 0, after, 1)]
    run = r.run | {"feeders": feeders}
    return replace(calm(r), run=run, frequency=course, shifts=shifts, glides=[Glide(0, 0, 400 * MS)])


def share_a_site(r: Record) -> Record:
    row = full_cell(r)
    return replace(r, run=r.run | {"sites": 2}, faults=[], stored=swap(r.stored, row, row._replace(one_site=1)))


def lose_both_holders(r: Record) -> Record:
    row = full_cell(r)
    return replace(r, stored=swap(r.stored, row, row._replace(unreadable=1)))


def claim_health(r: Record, lost: str = "") -> Record:
    """Gateway 0 has been dead for over a second."""
    claim = Claim(FAR_FUTURE + 1001 * MS, FAR_FUTURE + 1002 * MS, 0, "", "", lost, "")
    return replace(r, delays=[], faults=[Fault("kill", FAR_FUTURE, NEVER, ["gateway:0"])], claims=[claim])


def hide_a_death(r: Record) -> Record:
    reading = Reading(0, NEVER, 0, 0, 200, 0, 50_000, 0, 0, "acked", SECOND)
    copies = [Copy(0, NEVER, 0, 0, 200, 0, 50_000, 0, gateway, MS) for gateway in (0, 1)]
    return replace(claim_health(r), readings=[reading], copies=copies)


def with_a_file(r: Record, second_checksum: int) -> Record:
    sealed = [Sealed(0, "doctored", 1, None, True, 1, 7), Sealed(1, "doctored", 1, None, True, 1, second_checksum)]
    return replace(r, sealed=sealed, past_files=[PastFile("doctored", NEVER, "0 1", "0", 1, 7)])


def hide_a_dead_holder(r: Record) -> Record:
    return with_a_file(claim_health(r), 7)


def cry_loss(r: Record) -> Record:
    return claim_health(r, lost="0")


def shorten_page(r: Record) -> Record:
    reading = Reading(0, NEVER, 0, 0, 200, 0, 50_000, 0, 0, "acked", SECOND)
    return replace(r, readings=[reading], pages=[Page(FAR_FUTURE, FAR_FUTURE, 0, 0, 0, NEVER, NEVER + 1, 0, False)])


def damage_a_file(r: Record) -> Record:
    return with_a_file(replace(r, faults=[]), 8)


def change_a_minute(r: Record) -> Record:
    written = PastMinute(0, 0, None, 1, 8, 50_000, None)
    return replace(r, past_minutes=[written, written._replace(aggregator=0, watt_eighths=16, stale=False)])


def shorten_the_past(r: Record) -> Record:
    past = {"from_window": 0, "until_window": 17_700, "every": 300}
    return replace(r, run=r.run | {"scenario": "history = { hours = 1, every_s = 60 }", "history": past})


def revive(r: Record) -> Record:
    fault = Fault("kill", -FAR_FUTURE, NEVER, [f"coordinator:{r.grants[0].coordinator}"])
    return replace(r, faults=[*r.faults, fault])
