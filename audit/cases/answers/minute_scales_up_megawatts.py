"""All servers are restarted in the last seconds of a minute, while the devices give power."""

import signal
import time

from harness import wait_for

from ..case import NoVerdict, Stage, Wrong, case


@case
def minute_scales_up_megawatts(stage: Stage) -> Wrong | None:
    """The minute's delivered power must be the mean of its 200 ms windows, or unknown. The control has no restart."""
    cluster, _ = stage.started([20])

    def now_ms() -> int:
        return int(cluster.get("/v1/nodes")["time"])

    cluster.order("setpoint", "0", "--activation", "0.5", "--for-s", "600")
    start_ms = ((now_ms() + 2000) // 60_000 + 1) * 60_000
    wait_for("the minute's last seconds", lambda: now_ms() > start_ms + 55_500, 130)
    if not stage.control:
        cluster.end_nodes(signal.SIGTERM, *cluster.running)
    time.sleep(6)
    if not stage.control:
        cluster.start()
    cluster.wait_until_healthy()
    time.sleep(20)
    (minute,) = cluster.pages("/v1/regions/windows?step=1min&", "windows", start_ms, start_ms + 60_000)
    parts = cluster.pages("/v1/regions/windows?", "windows", start_ms, start_ms + 60_000)
    if minute["stale"]:
        raise NoVerdict("the minute is stale")
    mean_w = sum(it["delivered_w"] or 0 for it in parts) / 300
    if (minute["delivered_w"] or 0) > 1.01 * max(mean_w, -minute["power_w"]):
        return Wrong(
            f"the minute has {minute['delivered_w']:.0f} W delivered, its windows {mean_w:.0f} and its readings "
            f"{-minute['power_w']:.0f}; headroom_partial is {minute['headroom_partial']}"
        )
    return None
