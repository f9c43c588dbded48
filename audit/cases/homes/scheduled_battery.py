"""A battery with a schedule of its own, behind the agent and beside 20 other devices."""

import subprocess

from agent.home import Home
from agent.mqtt_battery import CONFIG, MqttBattery
from agent.plant import Plant
from harness import Appliance, Deployment, Fleet, wait_for

from ..case import Stage


def start_with(stage: Stage, plant: Plant, settings: str = "") -> tuple[Deployment, Fleet]:
    cluster, fleet = stage.started([20, 1], appliances=[Appliance() for _ in range(20)])
    cluster.order("default-limit", "--w-per-device", "10000")
    Home.start_broker(stage.folder / "mosquitto.conf")
    wait_for("the broker", lambda: MqttBattery(plant), 10)
    (stage.folder / "20.json").write_text(cluster.cli("device-keys", "20"))
    config = stage.folder / "agent.toml"
    config.write_text('[[appliance]]\nkeys = "20.json"\n' + settings + CONFIG)
    with (stage.folder / "agent.log").open("w") as log:
        subprocess.Popen([stage.binary, "agent", "--config", config], stdout=log, stderr=log)
    return cluster, fleet
