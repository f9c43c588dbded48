"""The others make up for devices that stop, even while a relay is dead."""

import time
from signal import SIGKILL

from ..case import Stage, Wrong, timed_case
from ..dispatch import dispatch, usual_w


@timed_case
def dead_relay_hides_stopped_devices(stage: Stage) -> Wrong | None:
    """One of two relays dies during a dispatch of 30 kW. Then 12 of 40 batteries go off, which voted through it."""
    cluster, fleet = stage.started([40])
    dispatch(cluster, 30_000)
    fleet.collect(15)
    port = cluster.port("relay:1")
    voters = [id for id, it in fleet.devices.items() if it.seat and it.relays[it.seat.index % 2][1] == port]
    if not stage.control:
        cluster.end_nodes(SIGKILL, "relay:1")
    fleet.collect(15)
    fleet.switch_off(voters[:12])
    time.sleep(10)
    given_w = usual_w(fleet)
    evidence = f"10 to 15 s after 12 of 40 batteries went off, a dispatch of 30000 W gets {given_w:.0f} W"
    return Wrong(evidence, 1 - given_w / 30_000) if given_w < 0.95 * 30_000 else None
