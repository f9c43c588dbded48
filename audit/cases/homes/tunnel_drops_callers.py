"""1,500 devices call a tunnel at once, with two lanes each, as after its restart or the loss of another.

A call that the kernel drops is repeated only after a second, so none may be. The tunnel stands still while they call.
In the control, 50 devices do.
"""

import resource
import socket
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from harness import Deployment, wait_for

from ..case import Stage, Wrong, case, need, verdict
from .tunnels import TUNNEL, start_tunnel

ADDRESS = ("127.0.9.1", 443)


def overflows() -> int:
    names, values = (it.split() for it in Path("/proc/net/netstat").read_text().splitlines() if it.startswith("TcpExt"))
    return int(values[names.index("ListenOverflows")])


@case
def tunnel_drops_callers(stage: Stage) -> Wrong | None:
    count = 100 if stage.control else 3000
    need(int(Path("/proc/sys/net/core/somaxconn").read_text()) >= count, "somaxconn is too low")
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    tunnel = start_tunnel(Deployment.init(stage.binary, stage.folder, [20], 1, tables=TUNNEL))
    wait_for("the tunnel", lambda: socket.create_connection(ADDRESS))
    tunnel.send_signal(SIGSTOP)
    calls = [socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK) for _ in range(count)]
    for call in calls:
        call.connect_ex(ADDRESS)
    tunnel.send_signal(SIGCONT)
    return verdict(overflows() == 0, f"the kernel dropped {overflows()} packets of {count} calls")
