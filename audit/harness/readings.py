"""What the cluster has of the readings that it acked."""

from collections.abc import Collection, Mapping
from pathlib import Path

from .cluster import Cluster, Json
from .deployment import Deployment
from .waiting import wait_for

Acked = Mapping[int, Collection[int]]
"""For each device, the times of readings."""


def pair(cluster: Cluster, feeder: int = 0) -> list[str]:
    placed = wait_for("the placement", lambda: cluster.get("/v1/placement"))["feeders"][feeder]
    return [f"gateway:{placed[part]}" for part in ("owner", "copy")]


def sealed(cluster: Deployment, *gateways: str) -> list[Path]:
    homes = map(cluster.home, gateways or cluster.named("gateway"))
    return [file for home in homes for file in sorted(home.glob("data/*.sealed"))]


def page(cluster: Cluster, device: int, times: Collection[int]) -> Json:
    """The device's readings from the first to the last of these times."""
    path = f"/v1/devices/{device}/readings?from={min(times)}&to={max(times) + 1}"
    return wait_for("a page", lambda: cluster.get(path), 30)


def lacking(cluster: Cluster, acked: Acked) -> tuple[int, int]:
    """How many of these readings are in no page, and how many of those are missing from a page that is not stale."""
    gone = unmarked = 0
    for device, times in acked.items():
        found = page(cluster, device, times)
        count = len(set(times) - {it["time"] for it in found["readings"] + found["late"]})
        gone, unmarked = gone + count, unmarked + count * (not found["stale"] and not found.get("next"))
    return gone, unmarked


def total(acked: Acked) -> int:
    return sum(map(len, acked.values()))


def span(acked: Acked) -> tuple[int, int]:
    """The whole windows in which every device has one of these readings."""
    return max(map(min, acked.values())) // 200 * 200 + 200, min(map(max, acked.values())) // 200 * 200


def windows(cluster: Cluster, start: int, end: int, scope: str = "feeders", api: str | None = None) -> list[Json]:
    return list(cluster.get(f"/v1/{scope}/windows?from={start}&to={end}", api)["windows"])


def final_count(cluster: Cluster, start: int, end: int) -> int:
    """The readings that these windows count, or 0 unless all are final."""
    found = windows(cluster, start, end)
    return sum(it["revision"] for it in found) if all(it["final"] and not it["stale"] for it in found) else 0
