"""Faults of the network. They are for a test that has a network namespace of its own."""

import subprocess
from collections.abc import Iterable

from .deployment import Deployment


def drop(*matches: str, hook: str = "input", heals: bool = True) -> None:
    """Loses the packets that fit one of these matches of nftables. A fault that `heals` is one of IPv4 only."""
    rules = "".join(f"{match} drop; " for match in matches)
    name = "ip faults" if heals else "inet lasting"
    table = f"table {name} {{ chain at_{hook} {{ type filter hook {hook} priority 0; {rules}}}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def cut(cluster: Deployment, some: Iterable[str], others: Iterable[str], only: str = "") -> None:
    """Loses the packets between two sets of nodes, both ways. `only` is a further match."""
    a, b = ("{ " + ", ".join(map(cluster.host, names)) + " }" for names in (some, others))
    drop(f"ip saddr {a} ip daddr {b} {only}", f"ip saddr {b} ip daddr {a} {only}")


def heal() -> None:
    subprocess.run(["nft", "delete", "table", "ip", "faults"], check=True)
