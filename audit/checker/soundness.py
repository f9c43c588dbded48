"""The drill ran as written, and its record is whole. Otherwise the other checks would prove little."""

from collections import Counter
from collections.abc import Iterator

from .case import Case
from .on_time import edges
from .record import group, seconds
from .tally import tally, total


def no_crash(case: Case) -> Iterator[str]:
    for crash in case.record.run["crashes"]:
        yield f"{crash['node']} exited: {crash['cause']}"


def faults_carried_out(case: Case) -> Iterator[str]:
    for fault in case.record.faults:
        if fault.failed:
            yield f"{fault.do} at {seconds(fault.at_us)}: {fault.failed}"


def whole_commands(case: Case) -> Iterator[str]:
    record = case.record
    for key, listed in (
        ("devices", sum(feeder["devices"] for feeder in record.run["feeders"])),
        ("applied", sum(command.applied for command in record.commands)),
        ("reverted", sum(reversion.devices for reversion in record.reversions)),
    ):
        if (counted := sum(part[key] for part in record.parts)) != listed:
            yield f"the parts count {counted} {key}, but the record lists {listed}"
    for region in set(case.regions) - {command.region for command in record.commands}:
        yield f"region {region}: no device ever applied a command"
    responses = group(record.responses, lambda response: response.step)
    for step in (step for region in case.regions for edge in edges(case, region) for step in edge):
        answers: Counter[bool] = Counter()
        for response in responses.get(step.step, []):
            answers[response.feeder is None] += response.devices
        if answers[True] != answers[False]:
            yield f"region {step.region}: the two lists of responses to the edge at {seconds(step.at_us)} differ"


def whole_readings(case: Case) -> Iterator[str]:
    all_traced = all(part["trace_one_in"] == 1 for part in case.record.parts)
    for cell in case.cells.values():
        acked = [reading for reading in cell.listed if reading.outcome == "acked"]
        if len(acked) > cell.acked.readings or cell.expected()[1] < 0:
            yield f"{cell}: more readings are listed than counted"
        elif all_traced and total(map(tally, acked)) != cell.acked:
            yield f"{cell}: the acked readings don't add up to their tally"
