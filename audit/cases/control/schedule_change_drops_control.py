"""Changing one quarter of a long schedule must not stop the commands, when each controller gets 2 Mbit/s of TCP.

Region 0 has sold 390 days. Region 1 has no schedule. In the control, region 0 has sold one day.
"""

import subprocess
import time

from harness import Trace

from ..case import Stage, Wrong, need, timed_case, verdict
from ..market import QUARTER, load, now_s, trading, utc


@timed_case
def schedule_change_drops_control(stage: Stage) -> Wrong | None:
    days, rate = 1 if stage.control else 390, "2mbit"
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    cluster, fleet = trading(stage, [20, 20], 2)
    first = now_s(cluster) // QUARTER * QUARTER
    header, products = (
        "region,product,from,until,mw",
        ["fcr_n", "fcr_d_up", "fcr_d_down", "ffr", "afrr_up", "afrr_down"],
    )
    done = load(cluster, [header] + [f"0,{it},{utc(first)},{utc(first + days * 86400)},0.01" for it in products])
    need(done.code == 0, done.said)
    rules = ["qdisc add dev lo root handle 1: htb"]
    for number, name in enumerate(cluster.named("controller"), 1):
        rules += [
            f"class add dev lo parent 1: classid 1:{number} htb rate {rate} quantum 1500",
            f"filter add dev lo parent 1: protocol ip u32 match ip protocol 6 0xff match ip dst {cluster.host(name)} "
            f"flowid 1:{number}",
        ]
    need(
        subprocess.run(["tc", "-batch", "-"], input="\n".join(rules) + "\n", text=True).returncode == 0,
        "tc can't shape the link",
    )
    fleet.set_hz(49.9)
    time.sleep(5)
    need(None not in fleet.orders(), "no control before the change")
    applied = [time.monotonic()]
    fleet.on_applied = lambda device, epoch: applied.append(time.monotonic()) if device == 39 else None
    (stage.folder / "change.csv").write_text(f"{header}\n0,fcr_n,{utc(first + 7200)},{utc(first + 8100)},0.011\n")
    change = subprocess.Popen([stage.binary, "schedule", "load", stage.folder / "change.csv", "--dir", cluster.dir])
    defaults = Trace(lambda: fleet.orders().count(None), 10)
    times = [*applied, time.monotonic()]
    gap = max(b - a for a, b in zip(times, times[1:], strict=False))
    change.wait()
    return verdict(
        gap < 1,
        f"region 1 went {gap:.2f} s without a command; {max(defaults.values)} of 40 devices took their safe defaults",
    )
