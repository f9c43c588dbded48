"""An agent that has no measurement must not claim 0 W, or the neighbours get room that its appliance still takes.

A car of 11 kW and 20 batteries share a feeder of 25 kW, and the batteries are told to charge. The agent is restarted,
and the charger is slow to call again. In the control only the charger's link is down.
"""

import subprocess
import time

from harness import Trace, within

from ..case import Stage, Wrong, need, timed_case, verdict
from ..dispatch import limit
from ..steering import batteries
from .charger import DOOR, Charger

LIMIT_W = 25_000


@timed_case
def restarted_agent_claims_nothing(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([21], appliances=batteries(20))
    box, config = Charger(), stage.folder / "agent.toml"
    (stage.folder / "20.json").write_text(cluster.cli("device-keys", "20"))
    config.write_text(f'{DOOR}[[appliance]]\nkeys = "20.json"\n{box.start()}\n')
    agent = subprocess.Popen(command := [str(stage.binary), "agent", "--config", str(config)])
    need(within(30, lambda: cluster.get("/v1/devices/20")["state"] == "reporting"), "the charger doesn't report")
    limit(cluster, LIMIT_W, 0)
    time.sleep(4)
    cluster.order("setpoint", "0", "--activation=-1", "--for-s", "300")

    def drawn_w() -> float:
        return box.power_w - fleet.given_w()

    need(within(20, lambda: 0.8 * LIMIT_W <= drawn_w() <= LIMIT_W), f"the feeder has {drawn_w():.0f} W")
    box.is_online = False
    box.do(box.socket.close())
    if not stage.control:
        agent.terminate()
        agent.wait(20)
        subprocess.Popen(command)
    drawn = Trace(drawn_w, 20)
    over_s = drawn.seconds_with(lambda watts: watts > 1.05 * LIMIT_W)
    evidence = f"a feeder of {LIMIT_W} W drew up to {max(drawn.values):.0f} W, and was over it for {over_s:.1f} s"
    return verdict(over_s <= 2, f"{evidence}; the status says {cluster.status()['regions'][0]['limited_feeders']}")
