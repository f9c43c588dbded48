"""A device is moved, and refused under its former seat. That seat's gateway then hangs.

The API must still name the refusal, or not claim to have watched that time. In the control no gateway hangs.
"""

from signal import SIGCONT, SIGSTOP

from harness import wait_for
from harness.readings import pair

from ..case import Stage, Wrong, case, need, verdict


@case
def unheard_gateway_hides_refusal(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started([20, 20])
    former = pair(cluster, 0)[0]
    need(former != pair(cluster, 1)[0], "both feeders have one owner")
    cluster.enrol([0], 1, 0, "move")
    refusal = wait_for("the refusal", lambda: cluster.get("/v1/devices/0")["last_refusal"])
    wait_for(
        "a reading under its new seat", lambda: cluster.get("/v1/devices/0")["last_heard"] > refusal["time"] + 3000
    )
    if not stage.control:
        cluster.running[former].send_signal(SIGSTOP)
    shown = cluster.get("/v1/devices/0")
    cluster.running[former].send_signal(SIGCONT)
    return verdict(
        bool(shown["last_refusal"]) or shown["watched_since"] > refusal["time"],
        f"it was refused at {refusal['time']}, and the API names no refusal since {shown['watched_since']}",
    )
