"""A feeder is made after a backup, and its windows become final. The restore also finds the aggregators' disks lost.

The windows must become final again, with all readings. The control keeps those disks.
"""

from harness import wait_for, within
from harness.procedures import back_up, first_minute, power_cut, restore
from harness.readings import final_count, span

from ..case import Stage, Wrong, case, verdict


@case
def recount_drops_undone_feeder(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4], drill=True, minute=(minute := first_minute()))
    log = back_up(cluster)
    cluster.enrol_rows(["100,1,0,enrol"])
    fleet.switch_on([100])
    fleet.collect(10)
    times = span(fleet.collect(25))
    fleet.switch_off([100])
    power_cut(cluster, fleet, minute + 25)
    before = wait_for("final windows", lambda: final_count(cluster, *times))
    cluster.stop()
    for name in [] if stage.control else cluster.named("aggregator"):
        cluster.wipe(name)
    restore(cluster, log)
    fleet.collect(10)
    cluster.order("resume")
    within(30, lambda: final_count(cluster, *times) == before)
    now = final_count(cluster, *times)
    return verdict(now == before, f"final windows counted {before} readings, and now {now}")
