"""A restore undoes the enrolment of device 100, and device 200 is then enrolled on its feeder."""

from harness import Deployment, Fleet
from harness.readings import Acked, span
from harness.tools import attempt, export

from ..case import Wrong, verdict


def run_first(cluster: Deployment, fleet: Fleet) -> Acked:
    cluster.enrol_rows(["100,0,0,enrol"])
    fleet.switch_on([100])
    fleet.collect(10)
    acked = fleet.collect(25)
    fleet.switch_off([100])
    return acked


def takes_second(cluster: Deployment) -> bool:
    """Without --force."""
    return attempt(cluster, "enrol", cluster.enrolment(["200,0,0,enrol"]), seconds=25).code == 0


def judge_export(cluster: Deployment, acked: Acked) -> Wrong | None:
    code, _, rows = export(cluster, "readings", *span(acked), "--allow-missing")
    wrong = sum(it["device"] == "200" for it in rows)
    return verdict(not wrong, f"the export exits {code}, with {wrong} readings of device 200, which has never run")
