"""A node that is down for a moment lifts no guard from the removal of another."""

import subprocess
from signal import SIGTERM

from harness import wait_for

from ..case import Stage, Wrong, case


@case
def absent_node_waives_force(stage: Stage) -> Wrong | None:
    """Five coordinators are in three sites. Without one of a pair, the other pair's site is vital."""
    cluster, _ = stage.started([2, 2])
    file = stage.folder / "cluster.toml"
    for site in range(2):
        name = f"coordinator:{3 + site}"
        node = f'[[node]]\nid = "{name}"\nsite = "site-{site}"\npeer = "127.0.{site + 1}.9:13000"\n'
        file.write_text(file.read_text() + node)
        cluster.cli("init", str(file))
        cluster.described_by(file).start_nodes(name)
        cluster.order("node", "add", name)
    cluster.order("status", "--wait", "30")
    if not stage.control:
        cluster.end_nodes(SIGTERM, "coordinator:2")
        wait_for("its absence", lambda: any(node["state"] == "down" for node in cluster.status()["nodes"]))
    try:
        said = cluster.cli("node", "remove", "coordinator:0").strip()
    except subprocess.CalledProcessError as refusal:
        if "--force" in refusal.stderr:
            return None
        raise
    return Wrong(f"control no longer survives the loss of site-1, and the removal needed no --force: {said}")
