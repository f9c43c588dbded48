"""A home blocks UDP, and so NTP too.

Its computer has no clock with a battery, so examples/device.py sees a date in 1970. It must still use the tunnel. A
preloaded library shifts the date, for that one process alone.
"""

import os
import subprocess
import sys
import time

from harness import wait_for, within
from harness.home_firewall import GROUP

from ..case import Stage, Wrong, case, verdict
from ..steering import batteries
from .tunnels import TUNNEL, block_udp, start_tunnel, way

SHIFT = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *at) {
    int result = syscall(SYS_clock_gettime, id, at);
    if (id == CLOCK_REALTIME) at->tv_sec -= BACK_S;
    return result;
}
time_t time(time_t *out) {
    struct timespec at;
    clock_gettime(CLOCK_REALTIME, &at);
    return out ? *out = at.tv_sec : at.tv_sec;
}
"""


@case
def tunnel_refused_in_1970(stage: Stage) -> Wrong | None:
    library, back_s = stage.folder / "shift.so", 0 if stage.control else int(time.time()) - 3600
    compiler = ["cc", "-shared", "-fPIC", f"-DBACK_S={back_s}", "-o", str(library), "-xc", "-"]
    subprocess.run(compiler, input=SHIFT, text=True, check=True)
    cluster, fleet = stage.started([20, 1], appliances=batteries(20), tables=TUNNEL)
    start_tunnel(cluster)
    (stage.folder / "keys.json").write_text(cluster.cli("device-keys", "20"))
    command = [sys.executable, "examples/device.py", str(stage.folder / "keys.json")]
    device = subprocess.Popen(
        command, env=os.environ | {"LD_PRELOAD": str(library)}, stdout=subprocess.DEVNULL, group=GROUP
    )
    wait_for("UDP", lambda: way(cluster, 20) == "direct")
    block_udp(device)
    is_tunnelled = within(40, lambda: way(cluster, 20) == "tunnel")
    return verdict(is_tunnelled, f"the device reported by UDP; once that is blocked, it is: {way(cluster, 20)}")
