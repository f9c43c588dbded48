"""A feeder has one home, and a setpoint has held it at its limit."""

import time
import urllib.error

from ..case import Stage, Wrong, case


@case
def viewer_reads_demand_from_commands(stage: Stage) -> Wrong | None:
    """The log of commands must not show a viewer that home's past demand. The control's limit is far off."""
    cluster, fleet = stage.started([20, 1])
    limit_w, demands = 40_000 if stage.control else 4000, [3150, 1870]
    cluster.order("feeder-limit", "1", "--watts", str(limit_w))
    cluster.order("setpoint", "0", "--activation=-1", "--for-s", "600")
    for demand_w in demands:
        fleet.appliances[20].baseline_w = demand_w
        time.sleep(9)
    cluster.order("clear-setpoint", "0")
    cluster.token = cluster.cli("token", "--role", "viewer").strip()
    try:
        commands = cluster.get("/v1/commands?from=-30s")["commands"]
    except urllib.error.HTTPError as error:
        if error.code != 403:
            raise
        return None
    bounds = [it for command in commands for it in command.get("limits") or [] if it["feeder"] == 1]
    seen = [round(0.97 * limit_w + 3000 * (it.get("activation") or 0)) for it in bounds]
    if all(sum(abs(truth - it) < 100 for it in seen) >= 10 for truth in demands):
        return Wrong(f"the home's demand was {demands} W in turn, and a viewer's commands give {seen[::15]}")
    return None
