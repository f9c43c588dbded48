"""A device is enrolled after a backup, and its windows become final. Then the backup is restored."""

from harness import Deployment, Json, wait_for, within
from harness.procedures import back_up, first_minute, power_cut, restore
from harness.readings import final_count, span

from ..case import Stage, Wrong, case, verdict
from .undone_seats import run_first


@case
def undone_enrolment_ends_final(stage: Stage) -> Wrong | None:
    """Once the fleet resumes, they must be as they were. The control enrols nothing."""
    cluster, times, shown = restored(stage)
    cluster.order("resume")
    within(8, lambda: final_count(cluster, *times))
    now = windows(cluster, times)
    return verdict(now == shown, f"the final windows were {shown}, and are now {now}")


@case
def restore_takes_final_back(stage: Stage) -> Wrong | None:
    """They must be so before the resume too. The control resumes."""
    cluster, times, shown = restored(stage)
    if stage.control:
        cluster.order("resume")
    within(8, lambda: final_count(cluster, *times))
    now = windows(cluster, times)
    return verdict(now == shown, f"the final windows were {shown}, and are now {now}")


def restored(stage: Stage) -> tuple[Deployment, tuple[int, int], list[Json]]:
    cluster, fleet = stage.started([4], drill=True, minute=(minute := first_minute()))
    log = back_up(cluster)
    times = span(fleet.collect(25) if stage.control else run_first(cluster, fleet))
    power_cut(cluster, fleet, minute + 25)
    wait_for("final windows", lambda: final_count(cluster, *times))
    shown = windows(cluster, times)
    restore(cluster, log)
    fleet.collect(10)
    return cluster, times, shown


def windows(cluster: Deployment, times: tuple[int, int]) -> list[Json]:
    keys = "window_start", "final", "stale", "enrolled", "devices", "coverage", "revision", "power_w"
    pages = (cluster.pages(f"/v1/{it}/windows?step=200ms&", "windows", *times) for it in ("regions", "feeders"))
    return [{key: it[key] for key in keys} for page in pages for it in page]
