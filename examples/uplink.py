"""A device's way to the servers: UDP, or a tunnel while that is blocked. See "Through a tunnel" in docs/protocol.md."""

import contextlib
import ipaddress
import itertools
import math
import select
import socket
import ssl
import struct
import threading
import time

SILENCE_S, TRIAL_S, STALL_S, PORT_PATIENCE_S = 2, 10, 5, 10
ACK, ROUTE, WELCOME, COMMAND = 0x20, 0x40, 0x60, 0x80
ASKING, ANSWERS = (0x10, 0x50, 0xE0, 0xF0), (ACK, WELCOME)
OF_RELAYS = (0x50, 0x60, 0x80, 0x90, 0xC0)


class Lane:
    """The way to the gateways, or that to the relays. Its connection has a thread, so a stall holds up nothing else."""

    def __init__(self, tunnels: list[str], authority: str | None, name: str | None) -> None:
        self.tried_udp: float | None = None
        self.unanswered, self.unanswered_since, self.last_heard, self.calls = 0, 0.0, 0.0, 0
        self.only_relay: tuple[str, int] | None = None
        self.tried_relay: tuple[str, int] | None = None
        self.has_order = False
        self.tls = ssl.create_default_context(cadata=authority)
        self.name = name or "tunnel.nordlicht.internal"
        self.end, self.threads_end = socket.socketpair(type=socket.SOCK_DGRAM)
        threading.Thread(target=self.run, args=[tunnels], daemon=True).start()

    def tunnels(self, frame: bytes, server: tuple[str, int]) -> bool:
        now, relay = time.monotonic(), server if frame[0] & 0xF0 in OF_RELAYS else None
        if frame[0] & 0xF0 in ASKING:
            if self.unanswered and self.has_failed(now):
                self.tried_udp, self.unanswered = None if self.tried_udp else now, 0
                self.calls += self.tried_udp is not None
            if not self.unanswered:
                self.unanswered_since, self.only_relay = now, relay
            elif server != self.only_relay:
                self.only_relay = None
            self.unanswered += 1
            if self.tried_udp and now - self.tried_udp >= TRIAL_S << (server == self.tried_relay):
                self.tried_udp, self.tried_relay = now, relay
                return False
        return self.tried_udp is not None

    def has_failed(self, now: float) -> bool:
        waited_s = now - self.unanswered_since
        if now - self.last_heard >= SILENCE_S:
            return waited_s >= SILENCE_S
        doublings = 1 if self.tried_udp else min(self.calls + 1, 4)
        return waited_s >= SILENCE_S << doublings and self.unanswered >= 4 and not self.only_relay

    def on_received(self, datagram: bytes, by_udp: bool) -> None:
        if datagram[0] & 0xF0 in ANSWERS and (by_udp or self.tried_udp):
            self.tried_udp, self.unanswered, self.calls = None if by_udp else self.tried_udp, 0, 0
        if by_udp == (self.tried_udp is None):
            self.last_heard = time.monotonic()

    def run(self, tunnels: list[str]) -> None:
        for tunnel in itertools.cycle(tunnels):
            select.select([self.threads_end], [], [])
            host, _, port = tunnel.rpartition(":")
            with (
                contextlib.suppress(OSError),
                socket.create_connection((host.strip("[]"), int(port)), STALL_S) as tcp,
                self.tls.wrap_socket(tcp, server_hostname=self.name) as stream,
            ):
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, 1000 * STALL_S)
                self.carry(stream)
            time.sleep(0.25)

    def carry(self, stream: ssl.SSLSocket) -> None:
        stream.setblocking(False)
        received, stalls_at = b"", math.inf
        while time.monotonic() < stalls_at:
            readable = select.select([stream, self.threads_end], [], [], 0.5)[0]
            if self.threads_end in readable:
                datagram = self.threads_end.recv(1218)
                stream.sendall(struct.pack("<H", len(datagram)) + datagram)
                if datagram[18] & 0xF0 in ASKING:
                    stalls_at = min(stalls_at, time.monotonic() + STALL_S)
            if stream in readable:
                # A record need not hold data.
                with contextlib.suppress(ssl.SSLWantReadError):
                    if not (more := stream.recv(1 << 16)):
                        return
                    received += more
            while len(received) >= (end := 2 + int.from_bytes(received[:2], "little")):
                if end > 2 and received[2] & 0xF0 != ROUTE and (self.has_order or received[2] & 0xF0 != COMMAND):
                    stalls_at = math.inf
                self.threads_end.send(received[2:end])
                received = received[end:]


class PortWatch:
    """Says when a lane needs a new UDP port. See "Changing your port" in docs/protocol.md."""

    def __init__(self) -> None:
        self.since, self.asked, self.welcomes = math.inf, 0, 0

    def needs_new_port(self, frame: bytes) -> bool:
        if frame[0] & 0xF0 not in ASKING:
            return False
        now, is_dead = time.monotonic(), False
        if now - self.since >= PORT_PATIENCE_S:
            is_dead = 3 * self.welcomes < self.asked
            self.since, self.asked, self.welcomes = math.inf, 0, 0
        self.since, self.asked = min(self.since, now), self.asked + 1
        return is_dead

    def on_received(self, datagram: bytes) -> None:
        if datagram[0] & 0xF0 in (ACK, COMMAND):
            self.since, self.asked, self.welcomes = math.inf, 0, 0
        self.welcomes += datagram[0] & 0xF0 == WELCOME


class Uplink:
    def __init__(self, tunnels: list[str], authority: str | None, name: str | None = None) -> None:
        # Any server may have either version of IP.
        self.is_dual = socket.has_dualstack_ipv6()
        # By whether the lane is that of the relays. Both have one socket until either needs a new port.
        self.udp, self.watches = [self.open_socket()] * 2, [PortWatch(), PortWatch()]
        self.lanes = {of_relays: Lane(tunnels, authority, name) for of_relays in (False, True) if tunnels}

    def open_socket(self) -> socket.socket:
        udp = socket.socket(socket.AF_INET6 if self.is_dual else socket.AF_INET, socket.SOCK_DGRAM)
        if self.is_dual:
            udp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 0)
        return udp

    def send(self, frame: bytes, server: tuple[str, int]) -> None:
        (host, port), of_relays = server, frame[0] & 0xF0 in OF_RELAYS
        mapped, lane = host if ":" in host else f"::ffff:{host}", self.lanes.get(of_relays)
        with contextlib.suppress(OSError):  # A link that is down is loss like any other.
            if lane and lane.tunnels(frame, server):
                lane.end.send(
                    ipaddress.ip_address(mapped).packed + struct.pack("<H", port) + frame, socket.MSG_DONTWAIT
                )
            else:
                if self.watches[of_relays].needs_new_port(frame):
                    old, self.udp[of_relays] = self.udp[of_relays], self.open_socket()
                    if old not in self.udp:
                        old.close()
                self.udp[of_relays].sendto(frame, (mapped if self.is_dual else host, port))

    def receive(self, wait_s: float, has_order: bool) -> bytes | None:
        """Commands come even if hellos are lost, so they prove a way only while the device `has_order`."""
        for it in self.lanes.values():
            it.has_order = has_order
        for source in select.select([*self.udp, *(lane.end for lane in self.lanes.values())], [], [], wait_s)[0]:
            datagram = source.recv(1200)
            if datagram and source in self.udp and (has_order or datagram[0] & 0xF0 != COMMAND):
                self.watches[datagram[0] & 0xF0 in OF_RELAYS].on_received(datagram)
            if datagram and (lane := self.lanes.get(datagram[0] & 0xF0 in OF_RELAYS)):
                lane.on_received(datagram, source in self.udp)
            return datagram
        return None
