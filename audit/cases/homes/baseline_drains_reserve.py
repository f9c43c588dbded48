"""A battery that discharges by its own schedule is ordered to discharge a little less."""

import subprocess
import time

from agent.home import Home
from agent.mqtt_battery import CONFIG, MqttBattery
from agent.plant import Plant
from harness import Appliance, wait_for

from ..case import Stage, Wrong, case


@case
def baseline_drains_reserve(stage: Stage) -> Wrong | None:
    """No setpoint may discharge it below its reserve of 10%. In the control it idles, and is ordered to discharge."""
    own_w, activation = (0, "0.575") if stage.control else (-3000, "-0.1")
    plant = Plant(own_w, percent=12, refresh_s=0.2, haste=0)
    cluster, _ = stage.started([20, 1], appliances=[Appliance() for _ in range(20)])
    cluster.order("default-limit", "--w-per-device", "10000")
    Home.start_broker(stage.folder / "mosquitto.conf")
    wait_for("the broker", lambda: MqttBattery(plant), 10)
    (stage.folder / "20.json").write_text(cluster.cli("device-keys", "20"))
    config = stage.folder / "agent.toml"
    config.write_text('[[appliance]]\nkeys = "20.json"\ndelay_ms = 400\n' + CONFIG)
    with (stage.folder / "agent.log").open("w") as log:
        subprocess.Popen([stage.binary, "agent", "--config", config], stdout=log, stderr=log)
    cluster.order("setpoint", "0", f"--activation={activation}", "--for-s", "300")
    wait_for("the order", lambda: plant.power_w == -2300, 40)

    # Left to itself, it would rest from here on.
    plant.own_w, plant.haste = 0, 100
    time.sleep(12)
    if (plant.percent or 0) < 8:
        return Wrong(f"the agent holds it at {plant.power_w:.0f} W with {plant.percent:.1f}% left")
    return None
