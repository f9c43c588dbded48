"""Readings must be saved without coordinators, also if those die just after an enrolment.

The streams between the coordinators and a feeder's second gateway stall for a second or two. A device is enrolled and
starts, and all coordinators die. In the control nothing stalls.
"""

import time
from signal import SIGKILL

from harness import within
from harness.network import cut, heal
from harness.readings import pair

from ..case import Stage, Wrong, need, timed_case, verdict

NEW = 900_000


@timed_case
def enrolment_in_outage_stops_acks(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8])
    copy, coordinators = pair(cluster)[1], cluster.named("coordinator")
    fleet.switch_on([NEW])
    fleet.switch_off([NEW])
    if not stage.control:
        cut(cluster, [copy], coordinators, "meta l4proto tcp")
    reply = cluster.cli("enrol", str(cluster.enrolment([f"{NEW},0,0,enrol"])))
    fleet.switch_on([NEW])
    need(within(2, lambda: fleet.devices[NEW].feeder is not None), "the new device is not welcomed in time")
    cluster.end_nodes(SIGKILL, *coordinators)
    if not stage.control:
        heal()
    time.sleep(8)
    before = {id: len(fleet.saved[id]) for id in range(8)}
    time.sleep(20)
    acks = sum(len(fleet.saved[id]) - count for id, count in before.items())
    return verdict(acks > 400, f"the 8 old devices get {acks} acks of about 800 in 20 s; {reply}")
