"""An owner saves a device's readings, and dies before any ack. The next owner takes a twin's for those slots.

A reading that the device is then told was refused must not count once the first owner is back. In the control, that one
comes back with an empty disk.
"""

import time
from signal import SIGKILL

from harness import Appliance, Fleet, wait_for
from harness.network import cut, heal
from harness.readings import page, pair

from ..case import Stage, Wrong, case, need, verdict


@case
def refused_reading_counts(stage: Stage) -> Wrong | None:
    return play(stage, restarts=False)


@case
def refused_reading_counts_after_restart(stage: Stage) -> Wrong | None:
    """The other gateways restart before the verdicts, and so have not seen the failover."""
    return play(stage, restarts=True)


def play(stage: Stage, restarts: bool) -> Wrong | None:
    cluster, fleet = stage.started([4])
    (owner, _), ports, twin = pair(cluster), cluster.gateway_ports(), Fleet(cluster)

    def no_gateway(_device: int, port: int) -> float | None:
        return None if port in ports else 0

    sound, twin.delay_s, twin.appliances[0], twin.boots[0] = twin.delay_s, no_gateway, Appliance(5_000), 1
    twin.switch_on([0])
    wait_for("the twin's readings", lambda: twin.devices[0].unacked)
    cut(cluster, [owner], set(cluster.named("gateway")) - {owner})
    time.sleep(0.45)
    cluster.end_nodes(SIGKILL, owner)
    with fleet.lock:
        fleet.delay_s = no_gateway
        unacked = {window: it.time_ms for window, it in fleet.devices[0].unacked.items()}
    twin.delay_s = sound
    wait_for("the twin's acks", lambda: twin.saved[0] and not unacked.keys() & twin.devices[0].unacked.copy())
    twin.switch_off([0])
    if restarts:
        others = [it for it in cluster.named("gateway") if it != owner]
        cluster.end_nodes(SIGKILL, *others)
        cluster.start_nodes(*others)
    fleet.delay_s = sound
    wait_for("the verdicts", lambda: not unacked.keys() & fleet.devices[0].unacked.copy())
    refused = set(unacked.values()) - set(fleet.saved[0])
    need(unacked, "every reading was acked before the owner died")
    if not refused:
        return None
    heal()
    if stage.control:
        cluster.wipe(owner, unasked=True)
    cluster.start_nodes(owner)
    cluster.wait_until_healthy()
    time.sleep(8)
    counted = [it for it in page(cluster, 0, refused)["readings"] if it["time"] in refused and it["power_w"] < 2_500]
    return verdict(not counted, f"{len(refused)} readings were refused, and {len(counted)} of them count")
