"""Feeders must leave a gateway whose acks reach no device, also if that gateway is about 60% busy.

One of three gateways has a slower core, and from some moment on all that it sends to devices is lost.
In the control its core has its full speed.
"""

from harness.busy import BusyCluster

from ..case import Stage, Wrong, case_by_name, verdict
from .busy import slow_down, told, watch


@case_by_name(cores=4)
def busy_gateway_keeps_unacked_feeders(stage: Stage) -> Wrong | None:
    rig = BusyCluster(stage.binary, stage.folder, devices=400_000, feeders=120, gateways=3, slowed="gateway:0")
    load = rig.load() if stage.control else slow_down(rig, 0.6)
    stage.drop(f"udp sport {rig.cluster.port('gateway:0')}")
    owned = []
    for step in range(1, 12):
        rates = rig.rates(5)
        owned.append(sum(it["owner"] == 0 for it in rig.cluster.get("/v1/placement")["feeders"]))
        print(f"{5 * step} s: it owns {owned[-1]}; {told(rig, rates)}; {rig.metric('gateway_busy_ratio')}", flush=True)
    rates = watch(rig, 5)
    return verdict(
        min(owned) == 0 and rig.held_s() < 5,
        f"at a calm load of {load:.0%}, the mute gateway owned {owned} feeders, every 5 s; at last {told(rig, rates)}",
    )
