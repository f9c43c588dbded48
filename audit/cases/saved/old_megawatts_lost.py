"""A cluster with an archive loses both aggregators' disks. Old commands and megawatts must come back with the readings.

Gateways and controllers keep those for a day, so their files are deleted as that day's end would. The control keeps the
aggregators' disks.
"""

import os
import time

from harness import wait_for, within
from harness.object_store import ObjectStore
from harness.procedures import power_cut
from harness.readings import final_count, span, windows

from ..case import Stage, Wrong, case, need, verdict


@case
def old_megawatts_lost(stage: Stage) -> Wrong | None:
    return play(stage, rebuilds=False)


@case
def rebuild_loses_megawatts(stage: Stage) -> Wrong | None:
    """The same if it loses every disk, and is rebuilt."""
    return play(stage, rebuilds=not stage.control)


def play(stage: Stage, rebuilds: bool) -> Wrong | None:
    store = ObjectStore()
    for user in ("ARCHIVE", "ARCHIVE_GATEWAY"):
        os.environ |= {f"NORDLICHT_{user}_KEY_ID": user, f"NORDLICHT_{user}_SECRET": "made-up"}
    cluster, fleet = stage.started([10], drill=True, tables=f'[archive]\nurl = "{store.url}"\nafter_s = 0\n')
    fleet.collect(20)
    start, end = span(fleet.collect(10))

    def kept() -> tuple[int, int]:
        megawatts = sum(it["asked_w"] is not None for it in windows(cluster, start, end, "regions"))
        return megawatts, len(cluster.pages("/v1/commands?region=0&", "commands", start, end))

    fleet.collect(60)
    power_cut(cluster, fleet, -35)
    wait_for("the archive", lambda: store.named("readings-") and final_count(cluster, start, end))
    time.sleep(10)
    need(all(before := kept()), "there were no megawatts or no commands")
    cluster.stop()
    for file in [*cluster.dir.glob("nodes/gateway-*/data/power-*"), *cluster.dir.glob("nodes/controller-*/data/*-*")]:
        file.unlink()
    for name in () if stage.control else cluster.nodes if rebuilds else cluster.named("aggregator"):
        cluster.wipe(name, unasked=rebuilds)
    if rebuilds:
        cluster.cli("rebuild")
    cluster.start()
    wait_for("the windows", lambda: final_count(cluster, start, end))
    # Beside the time that a rebuild has lost, history is whole only 30 s after a start.
    is_back = within(20 + 30 * rebuilds, lambda: kept() == before)
    return verdict(is_back, f"windows with megawatts, and commands: there were {before}, and now there are {kept()}")
