"""A device is enrolled after a backup, and its readings are acked. After the restore, its enrolment is repeated.

Once the operator has resumed, the device's page of that time must have those readings. The control takes
the backup after the enrolment.
"""

from harness.procedures import back_up, restore
from harness.readings import lacking, page

from ..case import Stage, Wrong, case, verdict

DEVICE = 100


@case
def repeated_enrolment_unmarks_pages(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2])
    log, rows = back_up(cluster), [f"{DEVICE},0,0,enrol"]
    cluster.enrol_rows(rows)
    fleet.switch_on([DEVICE])
    fleet.collect(15)
    if stage.control:
        log = back_up(cluster)
    times = fleet.collect(25)[DEVICE]
    restore(cluster, log)
    cluster.order("enrol", str(cluster.enrolment(rows)))
    cluster.order("resume")
    fleet.collect(50)
    cluster.cli("status", "--wait", "60")
    print(page(cluster, DEVICE, times))
    gone, unmarked = lacking(cluster, {DEVICE: times})
    return verdict(not gone, f"its page lacks {gone} of {len(times)} acked readings, {unmarked} without `stale`")
