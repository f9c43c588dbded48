"""Device 100 is enrolled after a backup. After the restore, device 200 is enrolled on its feeder."""

from harness import Deployment, Fleet, within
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


def takes_second(cluster: Deployment, seconds: float = 25) -> bool:
    """Without --force."""
    file = cluster.enrolment(["200,0,0,enrol"])
    return within(seconds, lambda: attempt(cluster, "enrol", file, seconds=25).code == 0)


def judge_export(cluster: Deployment, acked: Acked) -> Wrong | None:
    """Device 100 must have every acked reading, and device 200 none."""
    start, end = span(acked)

    def counts() -> tuple[int, int]:
        rows = export(cluster, "readings", start, end, "--allow-missing")[2]
        return sum(it["device"] == "100" for it in rows), sum(it["device"] == "200" for it in rows)

    wanted = sum(start <= time < end for time in acked[100])
    within(20, lambda: counts() == (wanted, 0))
    own, wrong = counts()
    return verdict(
        (own, wrong) == (wanted, 0),
        f"the export has {own} of device 100's {wanted} readings, and {wrong} of device 200, which has never run",
    )
