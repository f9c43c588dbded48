"""A power cut of 25 minutes damages the same early block in both logs, so under a second of readings is lost.

An export that begins after that loss, and crosses the outage, must work. The control damages nothing.
"""

from harness import wait_for
from harness.disks import damage_blocks
from harness.procedures import first_minute, power_cut
from harness.readings import span
from harness.tools import export

from ..case import NoVerdict, Stage, Wrong, case, verdict


@case
def outage_beside_loss_stays_unknown(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([2], minute=(minute := first_minute()), drill=True)
    fleet.collect(100)
    start = span(fleet.collect(25))[0]
    cluster.stop()
    if not stage.control:
        damage_blocks(cluster, 0.25)
    power_cut(cluster, fleet, minute + 25)
    end = span(fleet.collect(200))[1]
    losses = cluster.status()["losses"]
    if any(it["until"] > start for it in losses):
        raise NoVerdict("the loss reaches into the export")
    code = export(cluster, "readings", start, end)[0]
    gaps = wait_for("windows", lambda: cluster.get(f"/v1/regions/windows?from={start}&to={end}"))["gaps"]
    unknown = sum(it["to"] - it["from"] for it in gaps if it["cause"] == "unknown") // 1000
    lost_ms = sum(it["until"] - it["from"] for it in losses)
    return verdict(
        code == 0 and not unknown,
        f"{lost_ms} ms are lost; an export of later time exits {code}, and {unknown} s of the outage are unknown",
    )
