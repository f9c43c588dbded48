"""An orderly removal of a controller leaves the command log whole."""

import time

from ..case import NoVerdict, Stage, Wrong, timed_case


@timed_case
def removed_controller_gaps_command_log(stage: Stage) -> Wrong | None:
    """The lease holder is drained, and removed as soon as the coordinators allow it. Its process runs on."""
    cluster, fleet = stage.started([2, 2])
    start = min(fleet.collect(15)[0])
    name = f"controller:{cluster.status()['regions'][0]['controller']}"
    cluster.order("node", "drain", name, "--force")
    if stage.control:
        time.sleep(5)
    end = time.monotonic() + 30
    while cluster.post(f"/v1/nodes/{name}/remove", {}) != 200:
        if time.monotonic() > end:
            raise NoVerdict(f"{name} could not be removed")
    fleet.collect(50)
    gaps = cluster.get(f"/v1/commands?from={start}&to=-3s")["gaps"]
    return Wrong(f"no controller has crashed, and the log has the gaps {gaps}") if gaps else None
