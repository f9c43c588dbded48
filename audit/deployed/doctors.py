"""Breaks each promise in a copy of a run's journal. Its check must then find more than before."""

from collections.abc import Callable
from pathlib import Path

from harness import Json

from . import checks
from .checks import History, Window
from .watch import HERE, WANDERER

Rows = dict[str, list[Json]]


def change(rows: list[list[object]], **values: object) -> None:
    """Every window that counts a reading."""
    for row in (row for row in rows if row[Window._fields.index("revision")]):
        for name, value in values.items():
            row[Window._fields.index(name)] = value


def change_all(event: str, key: str = "windows", **values: object) -> Callable[[Rows], None]:
    return lambda rows: change([row for answer in rows[event] for row in answer[key]], **values)


def halve_all(event: str, key: str) -> Callable[[Rows], None]:
    def doctor(rows: Rows) -> None:
        for answer in rows[event]:
            answer[key] = answer[key][::2]

    return doctor


def enrol_half_a_file(rows: Rows) -> None:
    change([row for row in rows["afterwards"][0]["feeders"] if row[0] == HERE], enrolled=150)


DOCTORS: dict[object, Callable[[Rows], None]] = {
    checks.cluster_heals: lambda rows: rows["healed"][0].update(sites=[["north", "north"]]),
    checks.acked_is_readable: lambda rows: rows["afterwards"][-1]["readings"][str(WANDERER)].clear(),
    checks.backlog_drains: lambda rows: rows["afterwards"][0].update(end=rows["afterwards"][0]["end"] + 3_600_000),
    checks.pages_are_whole: halve_all("page", "times"),
    checks.exports_are_whole: halve_all("export", "rows"),
    checks.aggregates_match_devices: change_all("range", revision=0, watt_eighths=0),
    checks.aggregates_add_up: change_all("live", enrolled=1),
    checks.aggregators_agree: lambda rows: change(rows["afterwards"][-1]["regions"][:1], watt_eighths=1),
    checks.ranges_have_no_holes: halve_all("range", "windows"),
    checks.current_is_one_window: halve_all("current", "windows"),
    checks.revisions_rise: change_all("range", revision=1),
    checks.past_stays: change_all("past", watt_eighths=1),
    checks.megawatts_stay: lambda rows: change(rows["afterwards"][0]["regions"], reserve_up_w=None),
    checks.commands_are_logged: halve_all("commands", "pairs"),
    checks.enrolments_are_whole: enrol_half_a_file,
}


def self_test(out: Path) -> int:
    true, missed = History(out), 0
    for check in checks.CHECKS:
        caught = bool(set(check(History(out, DOCTORS[check]))) - set(check(true)))
        missed += not caught
        print("caught " if caught else "MISSED ", check.__name__)
    return int(bool(missed))
