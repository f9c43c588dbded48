"""A device is enrolled after a backup, and its windows become final. After a restore, it is enrolled again.

Those windows must be final again. The control enrols nothing.
"""

from harness import wait_for, within
from harness.procedures import back_up, first_minute, power_cut, restore
from harness.readings import final_count, span

from ..case import Stage, Wrong, case, verdict
from .undone_seats import run_first


@case
def restore_takes_final_back(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4], drill=True, minute=(minute := first_minute()))
    log = back_up(cluster)
    times = span(fleet.collect(25) if stage.control else run_first(cluster, fleet))
    power_cut(cluster, fleet, minute + 25)
    wait_for("final windows", lambda: final_count(cluster, *times))
    restore(cluster, log)
    fleet.collect(10)
    if not stage.control:
        cluster.enrol_rows(["100,0,0,enrol"])
    cluster.order("resume")
    return verdict(within(8, lambda: final_count(cluster, *times)), "windows that were final no longer are")
