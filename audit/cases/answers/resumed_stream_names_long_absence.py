"""A live stream that is opened again must name all that may have changed, however long ago.

A client reads a stream, and then all servers and devices are without power for half an hour. In the control they are
not.
"""

import json
import urllib.request

from harness import Deployment, Json, wait_for
from harness.procedures import power_cut

from ..case import Stage, Wrong, case, verdict


def read(cluster: Deployment, last_id: str) -> tuple[list[Json], str]:
    """Some events, and the last id."""
    headers, events = {"Authorization": f"Bearer {cluster.token}", "Last-Event-ID": last_id}, []
    with cluster.http.open(urllib.request.Request(f"{cluster.api}/v1/regions/live", headers=headers)) as stream:
        for field, _, value in (line.decode().partition(":") for line in stream):
            last_id = value.strip() if field == "id" else last_id
            events += [json.loads(value)] if field == "data" else []
            if len(events) > 15 and any(it.get("revised") for it in events):
                break
    return events, last_id


def play(stage: Stage, says_last_id: bool) -> Wrong | None:
    cluster, fleet = stage.started([4], drill=True)
    before, last_id = wait_for("a stream", lambda: read(cluster, ""))
    if not stage.control:
        power_cut(cluster, fleet, -30)
    after, _ = wait_for("the next stream", lambda: read(cluster, last_id if says_last_id else ""))
    reach_s = (before[-1]["window_end"] - min(it["from"] for event in after for it in event.get("revised", ()))) / 1000
    return verdict(reach_s >= 600, f"`revised` begins {reach_s} s before the last event of the first stream")


@case
def resumed_stream_names_long_absence(stage: Stage) -> Wrong | None:
    return play(stage, says_last_id=True)


@case
def stream_without_id_misses_long_absence(stage: Stage) -> Wrong | None:
    return play(stage, says_last_id=False)
