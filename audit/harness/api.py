"""Requests whose refusals matter."""

import json
import os
import urllib.error
import urllib.request
from email.message import Message

from .cluster import Cluster, Json


def call(
    cluster: Cluster,
    path: str,
    body: Json | bytes | None = None,
    headers: dict[str, str] | None = None,
    api: str | None = None,
    token: str | None = None,
) -> tuple[int, Json, Message]:
    """A POST if there is a body. Returns the status, the reply and its headers."""
    data = json.dumps(body).encode() if isinstance(body, dict) else body
    headers = {"Authorization": f"Bearer {token or cluster.token}", **(headers or {})}
    try:
        reply = cluster.http.open(urllib.request.Request((api or cluster.api) + path, data, headers), timeout=40)
    except urllib.error.HTTPError as error:
        reply = error
    with reply:
        return reply.status, json.load(reply), reply.headers


def now_ms(cluster: Cluster, api: str | None = None) -> int:
    return int(call(cluster, "/v1/token", api=api)[2]["Cluster-Time"])


def ticket(cluster: Cluster, api: str | None = None) -> dict[str, str]:
    """The headers of a new order, as api.md asks. Each retry keeps them."""
    return {"Idempotency-Key": os.urandom(16).hex(), "Given-At": str(now_ms(cluster, api))}
