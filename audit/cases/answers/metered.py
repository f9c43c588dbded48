"""What the cases share whose devices are `harness.meters`."""

from collections.abc import Sequence
from http.client import HTTPException

from harness import Deployment, Json, wait_for
from harness.api import call
from harness.deployment import Sites
from harness.meters import SAVED, Meter, Meters

from ..case import Stage, need


def started(stage: Stage, sizes: list[int], sites: Sites | None = None) -> Deployment:
    cluster = Deployment.init(stage.binary, stage.folder, sizes, 1, sites=sites)
    cluster.start()
    cluster.wait_until_healthy()
    return cluster


def reporting(cluster: Deployment, sizes: list[int]) -> Meters:
    meters = Meters(cluster, sizes).start()
    meters.wait_for_acks()
    return meters


def windows(cluster: Deployment, start: int, end: int, query: str = "", api: str | None = None) -> list[Json]:
    """The feeders' windows of a time range. None are given if the aggregator refuses."""
    found: list[Json] = []
    page: Json = {"next": start}
    while page.get("next") is not None:
        try:
            status, page, _ = call(cluster, f"/v1/feeders/windows?from={page['next']}&to={end}{query}", api=api)
        except (OSError, ValueError, HTTPException):
            return []
        if status != 200:
            return []
        found += page["windows"]
    return found


def hand_in(meters: Meters, start: int, some: Sequence[Meter]) -> None:
    """Returns once a backlog of 2 s is acked."""
    old = meters.backlog(start, start + 2000, some)
    wait_for("the backlog's verdicts", lambda: all(it.verdict is not None for it in old), 10)
    need(all(it.verdict == SAVED for it in old), "the backlog came too late")
