"""After a backup, relay:2 replaces relay:0, and takes over its public address, which the devices' key files name.

After a restore, backup.md says to add the added node, and then remove the removed one. One order or the other must
work. In the control, relay:2 keeps an address of its own.
"""

import time
from signal import SIGTERM

from harness.procedures import add_node, back_up, edit, forget_node, restore_on_new_disks
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict


@case
def restore_cannot_repeat_relay_change(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([15, 15])
    time.sleep(1)
    backup, address = back_up(cluster), cluster.nodes["relay:0"]["public"]
    add_node(cluster, "relay:2", 0, "127.0.1.30")
    cluster.cli("node", "remove", "relay:0")
    forget_node(cluster, "relay:0")
    if not stage.control:
        edit(cluster, lambda text: text.replace(cluster.nodes["relay:2"]["public"], address))
        cluster.end_nodes(SIGTERM, "relay:2")
        cluster.order("node", "add", "relay:2")
        cluster.start_nodes("relay:2")
    cluster.cli("status", "--wait", "60")

    restore_on_new_disks(cluster, backup)
    said = {}
    for _ in range(3):
        for words in ("add relay:2", "remove relay:0 --force --wait-s 40"):
            time.sleep(3)
            said[words] = attempt(cluster, "node", *words.split())[1].splitlines()[-1]
        relays = {node["id"]: node["state"] for node in cluster.status()["nodes"] if node["role"] == "relay"}
        if relays == {1: "up", 2: "up"}:
            return verdict(True, "the change was repeated")
    print(cluster.cli("status"))
    return verdict(False, f"the relays are {relays}: {said}")
