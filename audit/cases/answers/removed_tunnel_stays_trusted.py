"""A tunnel is taken out of the cluster file, and another gets its address. The old one's files then run there.

Not even a device whose keys were printed since may trust it. In the control, the files are another cluster's.
"""

import shutil

from harness import Deployment, wait_for, within
from harness.procedures import edit

from ..case import Stage, Wrong, case, need, verdict
from ..homes.tunnels import TUNNEL, block_udp, start_agent, start_tunnel, way
from ..steering import batteries


@case
def removed_tunnel_stays_trusted(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([4, 1], appliances=batteries(4), tables=TUNNEL)
    (elsewhere := stage.folder / "elsewhere").mkdir()
    former = Deployment.init(stage.binary, elsewhere, [4, 1], tables=TUNNEL)
    if not stage.control:
        shutil.copytree(cluster.dir / "tunnels", former.dir / "tunnels", dirs_exist_ok=True)
    edit(cluster, lambda text: text.replace('name = "a"', 'name = "b"'))
    tunnel = start_tunnel(former)
    agent, _ = start_agent(cluster, [4])
    wait_for("UDP", lambda: way(cluster, 4) == "direct")
    block_udp(agent)
    is_trusted = within(20, lambda: way(cluster, 4) == "tunnel")
    need(tunnel.poll() is None, "the tunnel did not run")
    return verdict(not is_trusted, f"with only the old tunnel in reach, the device's way is: {way(cluster, 4)}")
