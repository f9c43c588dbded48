"""Whoever gives a setpoint must be told when it is clamped or has no effect, and a retry must be told the same.

Region 1 has no device running, and so no controller. The control gives only setpoints that act in full.
"""

from harness import wait_for
from harness.api import call, ticket
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict
from ..market import order, sell


@case
def setpoint_hides_no_effect(stage: Stage) -> Wrong | None:
    cluster, _ = stage.settled([20])
    cluster.enrol([1000], feeder=1, region=1)
    probe = "/v1/regions/0/stream", {"mw": 0.001}
    wait_for("a known reserve", lambda: call(cluster, *probe, ticket(cluster))[1].get("power_w"))
    faults = []

    def expect(code: int, words: str, *arguments: str) -> None:
        done = attempt(cluster, *arguments)
        if done.code != code or words not in done.said or (not words and len(done.said.splitlines()) > 1):
            faults.append(f"{' '.join(arguments)} exited {done.code}: {done.said!r}")

    expect(0, "", "stream", "0", "--mw=0.01")
    expect(0, "A STREAM IS RUNNING", "dispatch", "0", "--mw=0.01", "--for-s=60")
    if stage.control:
        return verdict(not faults, "; ".join(faults))
    expect(0, "CLAMPED to", "stream", "0", "--mw=9")
    expect(2, "NO EFFECT in region 1: no controller", "stream", "1", "--mw=0.01")
    expect(0, "NO EFFECT in region 1: no controller", "setpoint", "all", "--activation=0.1", "--for-s=60")
    expect(0, "ROUNDED to 0%", "setpoint", "0", "--activation=0.0004", "--for-s=60")
    order(cluster, "clear-setpoint", "all")
    sell(cluster, "afrr_up", 0.01)
    expect(2, "NO EFFECT in region 0: nothing can be spared", "stream", "0", "--mw=-0.01")

    order(cluster, "emergency-stop")
    request = "/v1/regions/0/setpoint", {"activation": 0.5, "for_s": 60}, ticket(cluster)
    first = call(cluster, *request)[1]
    order(cluster, "resume")
    retry = call(cluster, *request)[1]
    if "SUSPENDED by the emergency stop" not in str(first) or retry != first:
        faults.append(f"under a stop the reply was {first}, and its retry's {retry}")
    return verdict(not faults, "; ".join(faults))
