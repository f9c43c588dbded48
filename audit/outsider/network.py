"""The nodes, their addresses, and the network between them. Each node has a namespace."""

import os
import subprocess
import threading
from pathlib import Path

SITES = ("north", "south", "west")
ROLES = {"coordinator": 3, "gateway": 5, "relay": 3, "controller": 3, "aggregator": 3}
NODES = [f"{role}:{n}" for role, count in ROLES.items() for n in range(count)]
SPARES = ["coordinator:3", "coordinator:4"]  # Machines on which a plan may add a node.
AGGREGATORS = [node for node in NODES if node.startswith("aggregator")]
IP = {node: f"10.42.0.{n + 1}" for n, node in enumerate(NODES + SPARES)} | {
    "devices": "10.42.0.200",
    "archive": "10.42.0.201",
    "operator": "10.42.0.254",
}
PEER_PORT, PUBLIC_PORT = 7000, 7100


def site(node: str) -> str:
    return SITES[int(node.split(":")[1]) % 3]


def shell(command: str, text: str = "") -> None:
    subprocess.run(command.split(), input=text, text=True, check=True)


class Network:
    """This process's namespace is the router, and has the devices, the archive and the operator."""

    def __init__(self) -> None:
        assert os.environ.get("OUTSIDER_APART") and os.getpid() == 1, (
            "start it with `run`, which gives it its own network"
        )
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        shell(
            "ip -batch -",
            "link set lo up\n"
            + "".join(f"address add {IP[n]}/32 dev lo\n" for n in ("devices", "archive", "operator")),
        )
        self.holders: dict[str, subprocess.Popen[bytes]] = {}
        for n, node in enumerate(NODES + SPARES):
            holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 1d"], stdout=subprocess.PIPE)
            assert holder.stdout and holder.stdout.readline()
            self.holders[node], router = holder, IP["operator"]
            shell(
                "ip -batch -",
                f"link add name n{n} type veth peer name eth0 netns {holder.pid}\nlink set n{n} up\n"
                f"address add {router}/32 dev n{n}\nroute add {IP[node]} dev n{n} src {router}\n",
            )
            shell(
                f"nsenter -t {holder.pid} -n ip -batch -",
                f"link set lo up\nlink set eth0 up\naddress add {IP[node]}/32 dev eth0\n"
                f"route add {router} dev eth0\nroute add default via {router}\n",
            )
        rule = "priority 0; ip saddr . ip daddr @cuts drop; }"
        shell(
            "nft -f -",
            f"table ip outsider {{\nset cuts {{ type ipv4_addr . ipv4_addr; }}\n"
            f"chain early {{ type filter hook prerouting {rule}\n"
            f"chain late {{ type filter hook postrouting {rule}\n}}\n",
        )
        self.cuts: list[set[tuple[str, str]]] = []
        self.lock = threading.Lock()

    def apply(self) -> None:
        with self.lock:
            pairs = {f"{IP[a]} . {IP[b]}" for cut in self.cuts for a, b in cut}
            added = f"add element ip outsider cuts {{ {', '.join(pairs)} }}\n" if pairs else ""
            shell("nft -f -", "flush set ip outsider cuts\n" + added)

    def close(self) -> None:
        shell("nft delete table ip outsider")
        for n, holder in enumerate(self.holders.values()):
            shell(f"ip link delete n{n}")
            holder.kill()
            holder.wait()
        shell("ip address flush dev lo to 10.42.0.0/24")
