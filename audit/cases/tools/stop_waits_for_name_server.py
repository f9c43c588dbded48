"""The cluster file in the cluster's folder has a host name, and the name server falls silent.

`emergency-stop --dir` must not wait for it, since only `init` resolves names. In the control the name still resolves.
"""

import socket
import subprocess
import time

from harness import Deployment, within
from harness.tools import begin, outcome

from ..case import Stage, Wrong, timed_case, verdict
from .named_hosts import name_host


@timed_case
def stop_waits_for_name_server(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [2, 2])
    hosts = name_host(stage, cluster, "gateway:1")
    fleet = stage.start(cluster, 4)
    (resolver := stage.folder / "resolv.conf").write_text("nameserver 127.0.0.53\n")
    subprocess.run(["mount", "--bind", resolver, "/etc/resolv.conf"], check=True)
    with socket.socket(type=socket.SOCK_DGRAM) as silent_server:
        silent_server.bind(("127.0.0.53", 53))
        if not stage.control:
            hosts.write_text("")
        began, stop = time.monotonic(), begin(cluster, "emergency-stop")
        within(120, lambda: not fleet.commanded())
        took_s = time.monotonic() - began
        code = outcome(stop, 60).code
    return verdict(took_s < 5, f"the devices obey for {took_s:.1f} s more; `emergency-stop` exits {code}")
