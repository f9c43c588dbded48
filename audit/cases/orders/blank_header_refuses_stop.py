"""A script's preview has failed, so it sends what its variable then holds. In the control the headers are good."""

from harness import soon, wait_for
from harness.api import call, now_ms

from ..case import Stage, Wrong, case


@case
def blank_header_refuses_stop(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    for name, value in ("If-Unchanged", '"null"'), ("If-Unchanged", '""'), ("If-Match", '""'), ("Given-At", ""):
        if stage.control:
            value = str(now_ms(cluster)) if name == "Given-At" else f'"{cluster.status()["map_version"]}"'
        status = call(cluster, "/v1/emergency-stop", {}, {name: value})[0]
        if status != 200 or not soon(lambda: fleet.commanded() == 0):
            return Wrong(f"with [{name}: {value}] the stop got {status}, and {fleet.commanded()} of 20 follow on")
        cluster.order("resume")
        wait_for("commands", lambda: fleet.commanded() == 20)
    return None
