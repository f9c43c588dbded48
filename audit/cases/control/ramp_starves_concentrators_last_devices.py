"""A concentrator has 2,000 devices, and a link of 50 Mbit/s to them, on which a fan-out takes 85 ms.

The frequency falls to 49.8 Hz in 4 s, and recovers in 4. Devices may skip commands, but none may revert.
Forty devices run the example firmware. The others have greeted before them, and then only listen.
The control has the same link, and a step down and a step up in place of the ramps.
"""

import itertools
import socket
import struct
import subprocess
import time
from typing import Any

import device as firmware
from harness import Deployment, Fleet, Trace

from ..case import Stage, Wrong, need, timed_case, verdict

CONCENTRATOR, DEVICES, RUNNING = ("127.0.0.1", 7100), 2000, 40
MBIT = 50


class BehindConcentrator(socket.socket):
    """It puts each frame in an envelope, and marks hellos as bundled."""

    def __init__(self, fleet: Fleet) -> None:
        super().__init__(type=socket.SOCK_DGRAM)
        self.fleet = fleet

    def sendto(self, datagram: Any, *rest: Any) -> int:
        host, port = rest[-1]
        if datagram[0] == firmware.HELLO:
            key = self.fleet.devices[struct.unpack_from("<I", datagram, 1)[0]].control_key
            plain = bytes(firmware.CIPHER.decrypt(key, datagram[:16], datagram[16:]))
            datagram = firmware.seal(key, bytes([firmware.HELLO + 1]) + datagram[1:16], plain)
        envelope = bytes(10) + b"\xff\xff" + socket.inet_aton(host) + port.to_bytes(2, "little")
        return super().sendto(envelope + datagram, CONCENTRATOR)


def tc(words: str) -> str:
    return subprocess.check_output(["tc", *words.split()], text=True)


def listeners(cluster: Deployment, fleet: Fleet) -> list[socket.socket]:
    """Each device boots, and greets. Its socket then only takes what comes."""
    ids, sockets = range(RUNNING, DEVICES), list[socket.socket]()

    def new_socket() -> socket.socket:
        sockets.append(BehindConcentrator(fleet))
        sockets[-1].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        return sockets[-1]

    fleet.new_socket = new_socket
    for first in range(ids.start, ids.stop, 140):
        fleet.switch_on(some := range(first, min(first + 140, ids.stop)))
        time.sleep(0.3)
        with fleet.lock:
            fleet.switch_off(some)
            for it in sockets[-len(some) :]:
                fleet.sockets.unregister(it)
    return sockets


@timed_case
def ramp_starves_concentrators_last_devices(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [DEVICES])
    fleet = stage.start(cluster, 0)
    config = 'name = "c"\nlisten = "{}:{}"\nfeeders = [0]\nservers = ["127.0.0.0/8"]\n'.format(*CONCENTRATOR)
    (file := stage.folder / "concentrator.toml").write_text(config)
    subprocess.Popen([stage.binary, "concentrator", "--config", file])
    tc("qdisc add dev lo root handle 1: htb")
    tc("class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 65536")
    tc(f"qdisc add dev lo parent 1:2 handle 2: tbf rate {MBIT}mbit burst 16kb limit 300kb")
    tc(f"filter add dev lo parent 1: protocol ip u32 match ip sport {CONCENTRATOR[1]} 0xffff flowid 1:2")
    cluster.order("default-limit", "--w-per-device", "100000", "--force")
    kept = listeners(cluster, fleet)
    fleet.new_socket = lambda: BehindConcentrator(fleet)
    fleet.switch_on(range(RUNNING))
    fleet.wait_until_steady()
    time.sleep(3)
    Fleet.longest_stall_s = 0
    need(min(Trace(fleet.commanded, 4).values) == RUNNING, "devices revert even in calm")

    applied: list[float] = []
    fleet.on_applied = lambda device, _: applied.append(time.monotonic()) if device == 0 else None
    began = time.monotonic()

    def look() -> int:
        at = time.monotonic() - began
        ramp = min(50, 49.8 + 0.05 * abs(at - 4))
        fleet.set_hz((49.8 if at < 6 else 50) if stage.control else ramp)
        return fleet.commanded()

    commanded = Trace(look, 10)
    times = [began, *applied, time.monotonic()]
    gap_s = max(later - at for at, later in itertools.pairwise(times))
    reverted_s = commanded.seconds_with(lambda count: count < RUNNING)
    print(tc("-s qdisc show dev lo parent 1:2"), len(kept), "listeners")
    evidence = f"device 0 went {gap_s:.2f} s without a command, and up to {RUNNING - min(commanded.values):.0f} of "
    return verdict(not reverted_s, f"{evidence}{RUNNING} were at their default, for {reverted_s:.1f} s of 10")
