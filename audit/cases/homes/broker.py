"""Appliances that speak MQTT."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path

from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion

from harness import Json, wait_for

from .plant import Plant


class Broker:
    """Mosquitto, and the equipment's client of it."""

    def __init__(self, folder: Path) -> None:
        settings = "listener 1883 127.0.0.1\nallow_anonymous true\nuser root\nlog_type error\nset_tcp_nodelay true\n"
        (folder / "mosquitto.conf").write_text(settings)
        subprocess.Popen(["mosquitto", "-c", folder / "mosquitto.conf"])
        self.client = Client(CallbackAPIVersion.VERSION2)
        wait_for("the broker", lambda: self.client.connect("127.0.0.1") == 0, 10)
        self.client.loop_start()

    def publish(self, topic: str, payload: str | Json) -> None:
        self.client.publish(topic, payload if isinstance(payload, str) else json.dumps(payload))

    def add(self, name: str, kind: str, plant: Plant, send: Callable[[int], None] | None = None) -> str:
        """It sends {"w", "hz", "soc"} to NAME/state, unless `send` does. Returns the lines for the agent's config."""

        def obey(_client: Client, _data: object, message: MQTTMessage) -> None:
            plant.order(None if message.payload == b"auto" else float(message.payload), 3)

        self.client.message_callback_add(f"{name}/set", obey)
        self.client.subscribe(f"{name}/set")

        def state(_count: int) -> None:
            self.publish(f"{name}/state", {"w": plant.power_w, "hz": 50, "soc": plant.percent})

        plant.on_refresh(send or state)
        fields = {"power": "w", "frequency": "hz"} | ({"charge": "soc"} if kind == "battery" else {})
        lines = ['broker = "127.0.0.1:1883"', f'class = "{kind}"'] + ["capacity_wh = 10000"] * (kind == "battery")
        lines += [f'{key} = {{ topic = "{name}/state", field = "{field}" }}' for key, field in fields.items()]
        limits = f"timer_s = 3, max_draw_w = {plant.most_w}, max_feed_w = {-plant.least_w}"
        lines += [f'setpoint = {{ topic = "{name}/set", payload = "{{power}}", release = "auto", {limits} }}']
        return "".join(f"mqtt.{line}\n" for line in lines)

    def add_meter(self, number: int, every: int, refresh_s: float = 0.2, hz: float = 50) -> str:
        """A heat pump that publishes only `every` so many refreshes, each number in its own turn."""

        def send(count: int) -> None:
            if count % every == number % every:
                self.publish(f"{number}/state", {"w": 500, "hz": hz})

        return self.add(str(number), "heat_pump", Plant(500, 0, 2000, refresh_s=refresh_s), send)
