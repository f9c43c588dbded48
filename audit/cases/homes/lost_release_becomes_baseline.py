"""An MQTT appliance is off its network while the agent releases it."""

import subprocess
import time

from agent.home import Home
from agent.mqtt_battery import CONFIG, MqttBattery
from agent.plant import Plant
from harness import Appliance, wait_for

from ..case import Stage, Wrong, case


class Wireless(MqttBattery):
    """It can lose its connection to the broker, and makes a new one."""

    away_s = 0.0

    def run(self) -> None:
        while True:
            super().run()
            time.sleep(self.away_s)
            self.client.reconnect()
            self.subscribe()

    def drop_out(self, seconds: float) -> None:
        self.away_s = seconds
        self.client.disconnect()


@case
def lost_release_becomes_baseline(stage: Stage) -> Wrong | None:
    """Back from 4 s without the broker, a battery must give what is ordered, and nothing after a stop."""
    plant, seen = Plant(1000, refresh_s=0.2), []
    cluster, _ = stage.started([20, 1], appliances=[Appliance() for _ in range(20)])
    cluster.order("default-limit", "--w-per-device", "10000")
    Home.start_broker(stage.folder / "mosquitto.conf")
    battery = wait_for("the broker", lambda: Wireless(plant), 10)
    (stage.folder / "20.json").write_text(cluster.cli("device-keys", "20"))
    config = stage.folder / "agent.toml"
    config.write_text(
        '[[appliance]]\nkeys = "20.json"\ndelay_ms = 400\n' + CONFIG.replace("timer_s = 3", "timer_s = 60")
    )
    with (stage.folder / "agent.log").open("w") as log:
        subprocess.Popen([stage.binary, "agent", "--config", config], stdout=log, stderr=log)
    cluster.order("setpoint", "0", "--activation", "0.4", "--for-s", "300")
    wait_for("the order", lambda: plant.power_w == -1000, 40)

    if not stage.control:
        battery.drop_out(4)
    time.sleep(20)
    if plant.power_w < -1100:
        seen.append(f"it gives {plant.own_w - plant.power_w:.0f} W where 2000 are ordered")

    if not stage.control:
        battery.drop_out(4)
    cluster.order("emergency-stop")
    time.sleep(10)
    if plant.setpoint_w is not None:
        seen.append(f"10 s after a stop, and 6 s after its return, it holds {plant.setpoint_w:.0f} W")
    return Wrong("; ".join(seen)) if seen else None
