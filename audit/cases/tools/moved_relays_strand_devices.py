"""A cluster with five relays is restored on new machines. As backup.md asks, one relay keeps its public address.

The agent's devices use two of the others. They stay on, and must find the cluster again. The control has four relays.
"""

import re
import subprocess
import time

from agent.inverter import Inverter
from agent.plant import Plant
from harness import Deployment, wait_for, within
from harness.procedures import back_up, describe, edit, new_node, restore_on_new_disks, stop_all

from ..case import Stage, Wrong, case, need, verdict

AGENTS = range(20, 30)


@case
def moved_relays_strand_devices(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [20, 10])
    for number in range(2, 4 if stage.control else 5):
        describe(cluster, new_node(f"relay:{number}", number % 3, f"127.0.{number % 3 + 1}.{10 + number}"))
    fleet = stage.start(cluster, 20)
    config = ""
    for id in AGENTS:
        Inverter(Plant(500), 5000 + id, [701, 702, 704, 713])
        (stage.folder / f"{id}.json").write_text(cluster.cli("device-keys", str(id)))
        config += (
            f'[[appliance]]\nkeys = "{id}.json"\nsunspec = {{ address = "127.0.0.1:{5000 + id}", poll_ms = 500 }}\n'
        )
    (stage.folder / "agent.toml").write_text(config)
    agent = subprocess.Popen(
        [stage.binary, "agent", "--config", stage.folder / "agent.toml"], stderr=subprocess.DEVNULL
    )

    def saved() -> int:
        return sum(
            bool(cluster.get(f"/v1/devices/{id}/readings?from={max(fleet.saved[0]) - 3000}")["readings"])
            for id in AGENTS
        )

    wait_for("the agent", lambda: saved() == 10)
    time.sleep(5)
    other = min({0, 1, 2} - set(cluster.get("/v1/placement")["feeders"][1]["relays"]))
    time.sleep(1)
    backup, kept = back_up(cluster), cluster.nodes[f"relay:{other}"]["public"]
    stop_all(cluster)
    edit(
        cluster,
        lambda text: re.sub(
            r'127\.0\.[^"]*', lambda it: kept if it[0] == kept else it[0].replace("127.0.", "127.1."), text
        ),
    )
    restore_on_new_disks(cluster, backup)
    cluster.order("resume")
    fleet.collect(25)
    within(60, lambda: saved() == 10)
    need(agent.poll() is None, "the agent has ended")
    return verdict(
        saved() == 10,
        f"after up to 60 s, readings of {saved()} of the agent's 10 devices are saved, "
        f"and of {fleet.acked_within(2)} of 20 Python devices",
    )
