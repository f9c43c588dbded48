"""The devices' way to the relays carries 3.4 times the datagrams of calm, which is room for every member's vote.

Its queue holds 250 ms. All servers are cut off from 200,000 devices for 5 s. Within 30 s of that, 90% must follow
commands again. The control has the same outage, and a link without that limit. It needs six cores.
"""

import json
import re
import subprocess
import time
import tomllib
from subprocess import PIPE, STDOUT

from ..case import Stage, Wrong, case_by_name, need, verdict

SCENARIO = """
seed = 1
duration_s = 60
cluster = { gateways = 3, aggregators = 2, controllers = 2, relays = 2, coordinators = 3 }
fleet = { devices = 200_000, feeders = 100, regions = 1 }
fault = [{ at = 15.0, until = 20.0, do = "cut", node = "all", from = ["devices"] }]
"""
UNLIMITED = 2_000_000


def tc(words: str) -> str:
    return subprocess.check_output(["tc", *words.split()], text=True)


def set_link(per_s: int) -> None:
    """Every datagram counts as 1,500 bytes, also in the queue of 250 ms."""
    tc(f"qdisc replace dev lo parent 1:2 handle 2: tbf rate {per_s * 12_000}bit mpu 1500 burst 1mb limit 1mb")
    tc(f"qdisc replace dev lo parent 2:1 handle 3: pfifo limit {per_s // 4}")


def offered_per_s(seconds: int) -> int:
    def count() -> int:
        return sum(map(int, re.findall(r"(\d+) pkt \(dropped (\d+)", tc("-s qdisc show dev lo parent 1:2"))[0]))

    before = count()
    time.sleep(seconds)
    return (count() - before) // seconds


@case_by_name(cores=6)
def full_relay_links(stage: Stage) -> Wrong | None:
    (file := stage.folder / "scenario.toml").write_text(SCENARIO)
    home = stage.folder / "drill/cluster"
    drill = subprocess.Popen([stage.binary, "drill", file, "--out", home.parent], stdout=PIPE, stderr=STDOUT, text=True)
    next(line for line in drill.stdout or () if "steady; time 0" in line)
    zero = time.monotonic()
    tc("qdisc add dev lo root handle 1: htb")
    tc("class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 65536")
    set_link(UNLIMITED)
    for node in tomllib.loads((home / "cluster.toml").read_text())["node"]:
        if node["id"].startswith("relay"):
            port = node["public"].rpartition(":")[2]
            tc(f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:2")

    def following() -> float:
        status = subprocess.run([stage.binary, "status", "--json", "--dir", home], capture_output=True).stdout
        return json.loads(status)["regions"][0]["following"] or 0

    time.sleep(5)
    calm = offered_per_s(4)
    set_link(UNLIMITED if stage.control else int(3.4 * calm))
    time.sleep(4)
    need(following() > 0.99, "the link is too small even in calm")
    while time.monotonic() < zero + 50:
        offered, share = offered_per_s(3), following()
        print(f"{time.monotonic() - zero:.0f} s: {offered} datagrams a second, {share:.0%} following", flush=True)
    evidence = f"30 s after the outage, {share:.0%} follow, and devices offer {offered} datagrams a second"
    return verdict(share > 0.9, f"{evidence}, against {calm} in calm")
