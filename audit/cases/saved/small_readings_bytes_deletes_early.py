"""`config check` says how long `readings_bytes` lasts. A small fleet reports for under 60% of that time.

Its readings must then still be there, and their windows become final. The control has ten times the limit.
"""

import re
import subprocess

from harness import wait_for
from harness.procedures import power_cut
from harness.readings import lacking, span, total, windows

from ..case import Stage, Wrong, case, verdict


@case
def small_readings_bytes_deletes_early(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started(
        [2] * 4, tables=f"[retention]\nreadings_bytes = {56_000 if stage.control else 5_600}\n", drill=True
    )
    words = subprocess.check_output([stage.binary, "config", "check", cluster.folder / "cluster.toml"], text=True)
    number, unit = re.findall(r"`readings_bytes` lasts ([\d.]+) (\w)", words)[0]
    lasts_s = float(number) * {"s": 1, "m": 60, "h": 3600}[unit]
    # All devices' readings count, since one that is held up skips windows while the others go on filling the disk.
    wanted = total(fleet.saved) + len(fleet.devices) * int(min(lasts_s, 120) * 5 * 0.55)
    wait_for("acks", lambda: total(fleet.saved) >= wanted)
    acked = {device: list(times) for device, times in fleet.saved.items()}
    saved_s = len(fleet.saved[0]) / 5
    power_cut(cluster, fleet, -48)
    fleet.collect(200)
    gone, found = lacking(cluster, acked)[0], wait_for("windows", lambda: windows(cluster, *span(acked), "regions"))
    return verdict(
        not gone,
        f"the limit is said to last {lasts_s:.0f} s; of {saved_s:.0f} s saved, "
        f"{gone} of {total(acked)} readings are deleted; "
        f"of {len(found)} windows, {sum(it['final'] for it in found)} are final and {sum(it['stale'] for it in found)} "
        f"stale",
    )
