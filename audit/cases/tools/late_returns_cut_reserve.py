"""All servers restart. Meanwhile the relays' last 3 s of datagrams to the controllers arrive once more, 3 s late.

The region must still give its whole response. The control delivers nothing again.
"""

import socket
import time

from harness import Deployment

from ..case import Stage, Wrong, need, timed_case, verdict

IPV4, WHOLE_W = 0x800, 120_000


def record(cluster: Deployment, seconds: float) -> list[bytes]:
    """The IP packets from this cluster's relays to its controllers, on this case's own loopback."""
    senders, receivers = (
        {socket.inet_aton(cluster.host(name)) for name in cluster.named(role)} for role in ("relay", "controller")
    )
    packets, end = [], time.monotonic() + seconds
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as tap:
        tap.bind(("lo", IPV4))
        while time.monotonic() < end:
            packet = tap.recv(70_000)
            if packet[9] == socket.IPPROTO_UDP and packet[12:16] in senders and packet[16:20] in receivers:
                # Loopback leaves the checksum unfinished, and 0 stands for none.
                packets.append(packet[:26] + bytes(2) + packet[28:])
    return packets


@timed_case
def late_returns_cut_reserve(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.settled([20, 20])
    packets = record(cluster, 3)
    need(packets, "nothing was recorded")
    cluster.stop()
    cluster.start()
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as link:
        for packet in [] if stage.control else packets:
            link.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))
            time.sleep(3 / len(packets))
    time.sleep(10)
    reserve_w = cluster.get("/v1/regions/0")["reserve_down_w"]
    fleet.set_hz(50.25)
    time.sleep(5)
    given_w = -fleet.given_w()
    return verdict(
        min(reserve_w, given_w) > 0.95 * WHOLE_W,
        f"10 s after {len(packets)} late datagrams, the reserve is {reserve_w / 1e3:.0f} of 120 kW, "
        f"and full activation gives {given_w / 1e3:.0f} kW",
        1 - min(reserve_w, given_w) / WHOLE_W,
    )
