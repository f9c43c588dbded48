"""A plant that publishes JSON in kW, counts feeding as positive, and takes its setpoint from a topic."""

import json
import threading

from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion

from .plant import CAPACITY_WH, RATED_W, Plant

PORT = 1883
CONFIG = f"""
[appliance.mqtt]
broker = "127.0.0.1:{PORT}"
class = "battery"
capacity_wh = {CAPACITY_WH}
power = {{ topic = "battery/state", field = "ac.kw", scale = -1000 }}
charge = {{ topic = "battery/state", field = "soc" }}
frequency = {{ topic = "battery/hz" }}

[appliance.mqtt.setpoint]
topic = "battery/set"
payload = '{{"kw": {{power}}, "for_s": {{timer_s}}}}'
release = "auto"
scale = -0.001
timer_s = 3
max_draw_w = {RATED_W}
max_feed_w = {RATED_W}
"""


class MqttBattery:
    """Its thread ends with the broker."""

    def __init__(self, plant: Plant) -> None:
        self.plant, self.client = plant, Client(CallbackAPIVersion.VERSION2)
        self.client.on_message = self.on_message
        self.client.connect("127.0.0.1", PORT)
        self.subscribe()
        threading.Thread(target=self.run, daemon=True).start()

    def subscribe(self) -> None:
        """The broker answers with what it has retained."""
        self.client.subscribe("battery/set")

    def on_message(self, _client: Client, _data: object, message: MQTTMessage) -> None:
        if message.payload == b"auto":
            self.plant.order(None)
        else:
            order = json.loads(message.payload)
            self.plant.order(-1000 * order["kw"], order["for_s"])

    def run(self) -> None:
        while not self.client.loop(0.02):
            if self.plant.step():
                state = {"ac": {"kw": -self.plant.power_w / 1000}, "soc": self.plant.percent}
                self.client.publish("battery/state", json.dumps(state), retain=True)
                self.client.publish("battery/hz", self.plant.hz, retain=True)
