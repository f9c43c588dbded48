"""What the cluster says of its health is true, and a node that can't do its work loses it."""

import subprocess
import time
from collections import Counter
from signal import SIGKILL, SIGTERM

from harness import wait_for

from .case import Stage, Wrong, case, timed_case


@case
def mute_relay_counts_as_survivor(stage: Stage) -> Wrong | None:
    """A relay hears its devices, and nothing that it sends them arrives."""
    cluster, fleet = stage.started([20])
    fleet.muted.add(cluster.port("relay:1"))
    time.sleep(60)  # One that hears nothing is noticed after 50 s.
    loss = next(it for it in cluster.wait_until_healthy()["site_losses"] if it["site"] == "site-0")
    if not loss["relays_survive"]:
        return None
    return Wrong("no device has heard the other site's relay for 60 s, and it counts")


@case
def gateway_without_tcp_keeps_feeders(stage: Stage) -> Wrong | None:
    """A firewall drops the TCP of the gateway that has two of four feeders, and lets its UDP pass."""
    return behind_firewall(stage, "ip saddr {host} meta l4proto tcp", "ip daddr {host} meta l4proto tcp")


@case
def gateway_that_cannot_be_dialled_keeps_feeders(stage: Stage) -> Wrong | None:
    """The same, but the connections that it makes itself pass, and so do its reports."""
    return behind_firewall(stage, "ip daddr {host} tcp dport {port}")


@case
def node_without_tcp_counts_as_up(stage: Stage) -> Wrong | None:
    """A firewall drops the TCP of a relay and an aggregator, and then lets it pass again."""
    cluster, _ = stage.started([4] * 4)
    struck = {"relay:1", "aggregator:1"}

    def down() -> set[str]:
        return {f"{it['role']}:{it['id']}" for it in cluster.get("/v1/status")["nodes"] if it["state"] == "down"}

    stage.drop(*(f"ip {end} {cluster.host(it)} meta l4proto tcp" for it in struck for end in ("saddr", "daddr")))
    try:
        wait_for("both to count as down", lambda: down() == struck, 15)
    except TimeoutError:
        return Wrong(f"15 s later, {sorted(struck - down())} count as up")
    subprocess.run(["nft", "delete", "table", "ip", "faults"], check=True)
    cluster.wait_until_healthy()
    return None


def behind_firewall(stage: Stage, *matches: str) -> Wrong | None:
    cluster, fleet = stage.started([4] * 4)
    owners = Counter(feeder["owner"] for feeder in cluster.get("/v1/placement")["feeders"])
    gateway = f"gateway:{owners.most_common(1)[0][0]}"
    port = cluster.nodes[gateway]["peer"].rpartition(":")[2]
    stage.drop(*(it.format(host=cluster.host(gateway), port=port) for it in matches))
    time.sleep(25)
    acked = fleet.acked_within(5)
    return Wrong(f"30 s later, {acked} of 16 devices get acks", 16 - acked) if acked < 16 else None


@timed_case
def stale_outlasts_fault(stage: Stage) -> Wrong | None:
    """After each fault, every window since the start loses its mark within 3 s of the cluster being well."""
    cluster, fleet = stage.started([2] * 12, regions=2)
    start = fleet.collect(25)[0][0] // 1000 * 1000 + 1000
    site = [name for name, node in cluster.nodes.items() if node["site"] == "site-1"]

    def stale() -> int:
        windows = cluster.get(f"/v1/feeders/windows?from={start}&to=-2s&step=1s")["windows"]
        return sum(window["stale"] for window in windows) if windows else 1

    for how, names in (
        (SIGTERM, ["gateway:1"]),
        (SIGKILL, ["gateway:0"]),
        (SIGKILL, ["coordinator:1", "coordinator:2"]),
        (SIGKILL, site),
        (SIGKILL, list(cluster.nodes)),
    ):
        cluster.end_nodes(how, *names)
        time.sleep(4)
        cluster.start_nodes(*names)
        cluster.wait_until_healthy()
        try:
            wait_for("no mark", lambda: not stale(), 3)
        except TimeoutError:
            return Wrong(f"{stale()} windows stay stale after a restart of {', '.join(names)}")
    return None
