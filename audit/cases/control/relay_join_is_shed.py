"""Two relays are added after the devices were flashed. The first two then die together.

Every device must learn the new relays from its gateway, by a join, and have commands again within 30 s.
In the control the devices' readings are lost meanwhile, so that the gateway has none of theirs to commit.
"""

import time
from signal import SIGKILL

from harness import Trace

from ..case import Stage, Wrong, case, need, verdict
from ..steering import node_at


@case
def relay_join_is_shed(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([40])
    file = stage.folder / "cluster.toml"
    with file.open("a") as text:
        for n in 2, 3:
            text.write(f'[[node]]\nid = "relay:{n}"\nsite = "site-{n}"\n')
            text.write(f'peer = "127.0.{n + 1}.3:1300{n}"\npublic = "127.0.{n + 1}.3:1301{n}"\n')
    cluster.cli("init", str(file))
    cluster.described_by(file)
    for name in "relay:2", "relay:3":
        cluster.start_nodes(name)
        cluster.order("node", "add", name)
    cluster.wait_until_healthy()
    time.sleep(3)
    need(
        {node_at(cluster, it) for it in fleet.devices[0].relays} == {"relay:0", "relay:1"},
        "the devices know the new relays",
    )
    if stage.control:
        for device in fleet.devices.values():
            device.transmit = device.transmit_batch = lambda *_: None  # type: ignore[method-assign]
    cluster.end_nodes(SIGKILL, "relay:0", "relay:1")
    lacking = Trace(lambda: fleet.orders().count(None), 60)
    least = min(lacking.values[len(lacking.values) // 2 :])
    lost = sum(node_at(cluster, it.relays[0]) in ("relay:0", "relay:1") for it in fleet.devices.values())
    return verdict(
        least == 0, f"after 60 s, {least} of 40 devices have no commands, and {lost} still greet the dead relays"
    )
