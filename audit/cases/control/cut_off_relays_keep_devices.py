"""Both relays of a feeder lose the other servers, while devices still reach them. Two others take their place.

The devices must have commands again. In the control the two relays die instead.
"""

from signal import SIGKILL

from harness import Trace, network, soon

from ..case import Stage, Wrong, case, verdict
from ..steering import node_at


@case
def cut_off_relays_keep_devices(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([40], sites={"relay": [0, 1, 2, 3]})
    own = {node_at(cluster, it) for it in fleet.devices[0].relays}
    if stage.control:
        cluster.end_nodes(SIGKILL, *own)
    else:
        network.cut(cluster, own, set(cluster.nodes) - own)
    lacking = Trace(lambda: fleet.orders().count(None), 40)
    kept = sum({node_at(cluster, at) for at in it.relays} == own for it in fleet.devices.values())
    return verdict(
        lacking.values[-1] == 0 or soon(lambda: fleet.commanded() == 40),
        f"after 40 s, {lacking.values[-1]} of 40 devices have no commands, and {kept} still greet {sorted(own)}; "
        f"the map names the relays {cluster.get('/v1/placement')['feeders'][0]['relays']}",
    )
