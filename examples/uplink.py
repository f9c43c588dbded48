"""A device's way to the servers: UDP, or a tunnel while that is blocked. See "Through a tunnel" in docs/protocol.md."""

import contextlib
import ipaddress
import itertools
import select
import socket
import ssl
import struct
import threading
import time

SILENCE_S, TRIAL_S, STALL_S = 2, 10, 5
ANSWERED = (0x10, 0x50, 0xE0)
OF_RELAYS = (0x50, 0x60, 0x80, 0x90, 0xC0)


class Lane:
    """The way to the gateways, or that to the relays. Its connection has a thread, so a stall holds up nothing else."""

    def __init__(self, tunnels: list[str], authority: str | None) -> None:
        self.tried_udp: float | None = None
        self.unanswered_since: float | None = None
        self.tls = ssl.create_default_context(cadata=authority)
        self.end, self.threads_end = socket.socketpair(type=socket.SOCK_DGRAM)
        threading.Thread(target=self.run, args=[tunnels], daemon=True).start()

    def tunnels(self, frame: bytes) -> bool:
        now = time.monotonic()
        if frame[0] & 0xF0 in ANSWERED:
            self.unanswered_since = self.unanswered_since or now
            if now - self.unanswered_since >= SILENCE_S:
                self.tried_udp, self.unanswered_since = None if self.tried_udp else now, now
            if self.tried_udp and now - self.tried_udp >= TRIAL_S:
                self.tried_udp = now
                return False
        return self.tried_udp is not None

    def on_received(self, by_udp: bool) -> None:
        if by_udp:
            self.tried_udp = self.unanswered_since = None
        elif self.tried_udp:
            self.unanswered_since = None

    def run(self, tunnels: list[str]) -> None:
        for tunnel in itertools.cycle(tunnels):
            select.select([self.threads_end], [], [])
            host, _, port = tunnel.rpartition(":")
            with (
                contextlib.suppress(OSError),
                socket.create_connection((host.strip("[]"), int(port)), STALL_S) as tcp,
                self.tls.wrap_socket(tcp, server_hostname="tunnel.nordlicht.internal") as stream,
            ):
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * STALL_S)
                self.carry(stream)
            time.sleep(0.25)

    def carry(self, stream: ssl.SSLSocket) -> None:
        stream.setblocking(False)
        received = b""
        while True:
            readable = select.select([stream, self.threads_end], [], [])[0]
            if self.threads_end in readable:
                datagram = self.threads_end.recv(1218)
                stream.sendall(struct.pack("<H", len(datagram)) + datagram)
            if stream in readable:
                # A record need not hold data.
                with contextlib.suppress(ssl.SSLWantReadError):
                    if not (more := stream.recv(1 << 16)):
                        return
                    received += more
            while len(received) >= (end := 2 + int.from_bytes(received[:2], "little")):
                self.threads_end.send(received[2:end])
                received = received[end:]


class Uplink:
    def __init__(self, tunnels: list[str], authority: str | None) -> None:
        # Any server may have either version of IP.
        self.is_dual = socket.has_dualstack_ipv6()
        self.udp = socket.socket(socket.AF_INET6 if self.is_dual else socket.AF_INET, socket.SOCK_DGRAM)
        if self.is_dual:
            self.udp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        self.lanes = {of_relays: Lane(tunnels, authority) for of_relays in (False, True) if tunnels}

    def send(self, frame: bytes, server: tuple[str, int]) -> None:
        host, port = server
        mapped, lane = host if ":" in host else f"::ffff:{host}", self.lanes.get(frame[0] & 0xF0 in OF_RELAYS)
        with contextlib.suppress(OSError):  # A link that is down is loss like any other.
            if lane and lane.tunnels(frame):
                lane.end.send(
                    ipaddress.ip_address(mapped).packed + struct.pack("<H", port) + frame, socket.MSG_DONTWAIT
                )
            else:
                self.udp.sendto(frame, (mapped if self.is_dual else host, port))

    def receive(self, wait_s: float) -> bytes | None:
        for source in select.select([self.udp, *(lane.end for lane in self.lanes.values())], [], [], wait_s)[0]:
            datagram = source.recv(1200)
            if datagram and (lane := self.lanes.get(datagram[0] & 0xF0 in OF_RELAYS)):
                lane.on_received(source is self.udp)
            return datagram
        return None
