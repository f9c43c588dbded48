"""An agent's config has two appliances at one address, and names no units."""

import subprocess
import time

from agent.inverter import Inverter
from agent.plant import Plant
from harness import Appliance

from ..case import NoVerdict, Stage, Wrong, case


@case
def one_inverter_counts_twice(stage: Stage) -> Wrong | None:
    """The agent must refuse that, or report the inverter once. The control has a second inverter, which idles."""
    cluster, _ = stage.started([20, 2], appliances=[Appliance() for _ in range(20)])
    Inverter(Plant(-2000, refresh_s=0.05), 5020, [701, 702, 704, 713])
    Inverter(Plant(0, refresh_s=0.05), 5021, [701, 702, 704, 713])
    with (config := stage.folder / "agent.toml").open("w") as file:
        for id, port in [(20, 5020), (21, 5021 if stage.control else 5020)]:
            (stage.folder / f"{id}.json").write_text(cluster.cli("device-keys", str(id)))
            file.write(f'[[appliance]]\nkeys = "{id}.json"\ndelay_ms = 400\n')
            file.write(f'sunspec = {{ address = "127.0.0.1:{port}", poll_ms = 100 }}\n')
    with (stage.folder / "agent.log").open("w") as log:
        agent = subprocess.Popen([stage.binary, "agent", "--config", config], stdout=log, stderr=log)
    time.sleep(8)
    fed_w = max(-it["power_w"] for it in cluster.get("/v1/feeders/windows?ids=1&from=-4s")["windows"])
    if fed_w < 1900 and (stage.control or agent.poll() != 2):
        raise NoVerdict("the inverter is not reported")
    return Wrong(f"an inverter feeds in 2000 W, and its feeder has {fed_w:.0f}") if fed_w > 2100 else None
