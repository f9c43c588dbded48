"""Devices that stop leave the reserve, and others make up for them, even while a relay is dead."""

import time
from signal import SIGKILL

from ..case import Stage, Wrong, timed_case, verdict
from ..dispatch import dispatch, usual_w


@timed_case
def dead_relay_hides_stopped_devices(stage: Stage) -> Wrong | None:
    """One of two relays dies during a dispatch of 30 kW. Then 12 of a feeder's 40 go off, which voted through it."""
    cluster, fleet = stage.started([40, 20])
    dispatch(cluster, 30_000)
    fleet.collect(15)
    port = cluster.port("relay:1")
    voters = [id for id, it in fleet.devices.items() if it.seat and it.relays[it.seat.index % 2][1] == port]
    if not stage.control:
        cluster.end_nodes(SIGKILL, "relay:1")
    fleet.collect(15)
    fleet.switch_off(sorted(voters)[:12])
    time.sleep(10)
    given_w, reserve_w = usual_w(fleet), cluster.get("/v1/regions/0")["reserve_up_w"]
    return verdict(
        given_w >= 0.95 * 30_000 and reserve_w < 1.05 * 144_000,
        f"10 to 15 s after 12 of 60 batteries went off, a dispatch of 30000 W gets {given_w:.0f} W, "
        f"and the reserve is {reserve_w} W of a true 144000",
    )
