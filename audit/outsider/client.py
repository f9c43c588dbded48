"""A client of the HTTP API."""

import contextlib
import http.client
import io
import json
import select
import socket
import ssl
from collections.abc import Iterator
from typing import Any

from .network import IP, PUBLIC_PORT
from .world import now

HTTP_ERRORS = (OSError, http.client.HTTPException, json.JSONDecodeError)
SO_RCVBUFFORCE = 33


class Inlet(io.RawIOBase):
    """Reads a socket, and notes when it last had nothing to read."""

    def __init__(self, tls: ssl.SSLSocket, empty_at: int) -> None:
        self.tls, self.empty_at, self.poll = tls, empty_at, select.poll()
        self.poll.register(tls, select.POLLIN)
        with contextlib.suppress(PermissionError):  # With room for a minute, my lag holds nothing up at the server.
            tls.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        before = now()
        if not self.tls.pending() and not self.poll.poll(0):
            self.empty_at = before
        return self.tls.recv_into(buffer)


class Client:
    """One connection to one aggregator, for one thread."""

    def __init__(self, node: str, token: str, tls: ssl.SSLContext, timeout: float = 3) -> None:
        self.token, self.cluster_time = token, ""  # That header of the last reply.
        self.connection = http.client.HTTPSConnection(IP[node], PUBLIC_PORT, timeout=timeout, context=tls)

    def send(self, method: str, path: str, body: str | None = None, **headers: str) -> None:
        headers = {"Authorization": f"Bearer {self.token}"} | {k.replace("_", "-"): v for k, v in headers.items()}
        self.connection.request(method, path, body, headers)

    def ask(self, method: str, path: str, body: str | None = None, **headers: str) -> tuple[int, Any]:
        """The status and the answer. The status is 0 if there was none."""
        try:
            self.send(method, path, body, **headers)
            reply = self.connection.getresponse()
            self.cluster_time = reply.getheader("Cluster-Time", "")
            return reply.status, json.loads(reply.read())
        except HTTP_ERRORS:
            self.connection.close()
            return 0, None

    def get(self, path: str) -> Any:
        status, answer = self.ask("GET", path)
        return answer if status == 200 else None

    def events(self, path: str) -> Iterator[tuple[int, Any]]:
        """Server-sent events, each with a time at which none of it had arrived."""
        asked = now()
        self.send("GET", path)
        assert isinstance(tls := self.connection.sock, ssl.SSLSocket)
        with http.client.HTTPResponse(tls) as reply:
            reply.fp = io.BufferedReader(inlet := Inlet(tls, asked))
            reply.begin()
            while reply.peek():
                awaited, line = inlet.empty_at, reply.readline()
                if line.startswith(b"data:"):
                    yield awaited, json.loads(line[5:])
