"""Promise 1 for a drill's `history`: what was sealed reads back whole."""

from collections.abc import Iterator

from .case import Case
from .claims import ARCHIVE, gateways_of, numbers, retained_files
from .health import HALTS
from .record import NEVER, SECOND, WINDOW, group
from .saved import RESTORE

MINUTE = 60 * SECOND // WINDOW
BYTES_A_SECOND = 50_000_000


def past_is_whole(case: Case) -> Iterator[str]:
    """Each file is intact on two running gateways in two sites, or on one while its repair is not yet due."""
    record = case.record
    holders, sizes = group(record.sealed, lambda row: row.file), group(record.sealed, lambda row: row.gateway)
    gone = {g for f in record.faults if f.do in HALTS and f.until_us == NEVER for g in gateways_of(f)}
    excused = set[int]()
    for f in (f for f in record.faults if f.damaged or (f.do in HALTS and f.until_us == NEVER)):
        start = f.at_us + round(record.run["repair_after_s"] * SECOND) if f.until_us == NEVER else f.until_us
        size = sum(row.bytes for g in gateways_of(f) for row in sizes.get(g, []))
        due = start + RESTORE + size * SECOND // BYTES_A_SECOND
        able = all(moment.can_save() for _, end, moment in case.health.periods if end > record.ended_us - RESTORE)
        if f.disk == "corrupt" or due > record.ended_us or not able:
            excused.update(gateways_of(f))
    for file in retained_files(case):
        rows = holders.get(file.file, [])
        whole = (row for row in rows if row.kept and (row.readings, row.checksum) == (file.readings, file.checksum))
        intact = {row.gateway for row in whole} - gone
        sites = {g % record.run["sites"] for g in intact} if case.health.sites_can_save else intact
        if ARCHIVE not in intact and len(sites) < (
            1 if excused & {*numbers(file.gateways), *(r.gateway for r in rows)} else 2
        ):
            yield f"file {file.file}: written to gateways {file.gateways}, and whole only on {sorted(intact)}"


def past_is_published(case: Case) -> Iterator[str]:
    """Every minute of the past is answered for, with the sums that were written."""
    record = case.record
    can_answer = case.health.at(record.ended_us).aggregators()
    for (region, window), rows in group(record.past_minutes, lambda row: (row.region, row.window)).items():
        written = [row.sums for row in rows if row.aggregator is None]
        answers = [row for row in rows if row.aggregator is not None]
        for row in answers:
            if [row.sums] != written and not (row.stale and written and row.readings < written[0][0]):
                yield f"region {region}, minute {window}: aggregator {row.aggregator} has {row.sums}, not {written}"
        if can_answer and not any([row.sums] == written for row in answers):
            yield f"region {region}, minute {window}: no aggregator gave it whole"


def past_as_written(case: Case) -> Iterator[str]:
    record = case.record
    asked, past = record.scenario.get("history"), record.run["history"]
    if not asked or not past:
        yield from [f"the scenario has the history {asked}, and the run {past}"] if asked or past else []
        return
    windows, every = past["until_window"] - past["from_window"], round(asked.get("every_s", 0.2) * 5)
    if windows < asked["hours"] * 60 * MINUTE - 1 or past["every"] != every:
        yield f"the scenario has the history {asked}, and the run {past}"
    fleet = sum(feeder["devices"] for feeder in record.run["feeders"])
    in_files = sum(file.readings for file in record.past_files)
    in_minutes = sum(row.readings for row in record.past_minutes if row.aggregator is None)
    if in_files != in_minutes or in_files < windows // every * fleet:
        yield f"its files have {in_files} readings and its minutes {in_minutes}; {windows // every * fleet} were due"
