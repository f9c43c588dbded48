"""A node comes back from a restart without its public port, or with one that lets nothing out.

`status --wait` must not let the roll go on, and must once the port is mended. In the controls the port works.
"""

from signal import SIGTERM

from harness.network import drop, heal
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict


def restart_unreached(stage: Stage, name: str, end: str) -> Wrong | None:
    cluster, _ = stage.started([5] * 6)
    need(attempt(cluster, "status", "--wait", 40).code == 0, "the first wait doesn't pass")
    cluster.end_nodes(SIGTERM, name)
    protocol = "tcp" if name.startswith("aggregator") else "udp"
    drop(f"{protocol} {end} {9 if stage.control else cluster.port(name)}")
    cluster.start_nodes(name)
    if not stage.control:
        code, said = attempt(cluster, "status", "--wait", 15)
        if wrong := verdict(code and name in said, f"the wait exits {code}: {said[:400]}"):
            return wrong
    heal()
    code, said = attempt(cluster, "status", "--wait", 90)
    return verdict(code == 0, f"with the port mended, the wait exits {code}: {said[:400]}")


@case
def wait_passes_unreached_relay(stage: Stage) -> Wrong | None:
    return restart_unreached(stage, "relay:0", "dport")


@case
def wait_passes_unheard_relay(stage: Stage) -> Wrong | None:
    return restart_unreached(stage, "relay:0", "sport")


@case
def wait_passes_unreached_gateway(stage: Stage) -> Wrong | None:
    return restart_unreached(stage, "gateway:0", "dport")


@case
def wait_passes_unheard_gateway(stage: Stage) -> Wrong | None:
    return restart_unreached(stage, "gateway:0", "sport")


@case
def wait_passes_unreached_aggregator(stage: Stage) -> Wrong | None:
    return restart_unreached(stage, "aggregator:1", "dport")
