"""A client of the HTTP API."""

import http.client
import json
import ssl
from typing import Any

from .network import IP, PUBLIC_PORT

HTTP_ERRORS = (OSError, http.client.HTTPException, json.JSONDecodeError)


class Client:
    """One connection to one aggregator, for one thread."""

    def __init__(self, node: str, token: str, tls: ssl.SSLContext, timeout: float = 3) -> None:
        self.token = token
        self.connection = http.client.HTTPSConnection(IP[node], PUBLIC_PORT, timeout=timeout, context=tls)

    def send(self, method: str, path: str, body: str | None = None, **headers: str) -> None:
        headers = {"Authorization": f"Bearer {self.token}"} | {k.replace("_", "-"): v for k, v in headers.items()}
        self.connection.request(method, path, body, headers)

    def ask(self, method: str, path: str, body: str | None = None, **headers: str) -> tuple[int, Any]:
        """The status and the answer. The status is 0 if there was none."""
        try:
            self.send(method, path, body, **headers)
            reply = self.connection.getresponse()
            return reply.status, json.loads(reply.read())
        except HTTP_ERRORS:
            self.connection.close()
            return 0, None

    def get(self, path: str) -> Any:
        status, answer = self.ask("GET", path)
        return answer if status == 200 else None
