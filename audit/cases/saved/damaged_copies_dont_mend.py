"""Both copies of a file that was sealed after the backup have a bad index, and each has a different bad block.

Every block is sound on one disk, so nothing may be lost. The control has no restore.
"""

import time

from harness import wait_for
from harness.procedures import back_up, power_cut, restore
from harness.readings import final_count, lacking, sealed, span, total

from ..case import Stage, Wrong, case, verdict


@case
def damaged_copies_dont_mend(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([8], drill=True)
    log = back_up(cluster)
    fleet.collect(150)
    acked = {device: list(times) for device, times in fleet.saved.items()}
    power_cut(cluster, fleet, -48)
    wait_for("final windows", lambda: final_count(cluster, *span(acked)))
    fleet.collect(50)
    cluster.stop()
    largest = max(sealed(cluster), key=lambda it: it.stat().st_size).name
    for file, share in zip([it for it in sealed(cluster) if it.name == largest], (0.1, 0.85), strict=True):
        content = bytearray(file.read_bytes())
        content[int(len(content) * share)] ^= 1
        content[-1] ^= 1
        file.write_bytes(content)
    cluster.start() if stage.control else restore(cluster, log)
    fleet.collect(100)
    cluster.order("resume")
    for _ in range(8):
        time.sleep(5)
        if not (gone := lacking(cluster, acked)[0]):
            break
    return verdict(
        not gone,
        f"{gone} of {total(acked)} acked readings are in no page; {len(cluster.status()['losses'])} losses are named",
    )
