"""Two agents each run 40 batteries whose meters refresh every 2.3 s. One agent is killed during a dispatch of 40 kW.

The other's batteries must go on giving 40 kW once the dead ones' tickets have ended. The control kills no agent.
"""

import json
import statistics
import subprocess
import threading
import time

from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion

from agent.home import Home
from agent.mqtt_battery import CONFIG, PORT
from agent.plant import Plant
from harness import Appliance, Deployment, Trace, wait_for

from ..case import Stage, Wrong, timed_case, verdict
from ..steering import dispatch

PLANTS = {id: Plant(0, refresh_s=2.3, haste=0) for id in range(20, 100)}


def serve(client: Client) -> None:
    def on_message(_client: Client, _data: object, message: MQTTMessage) -> None:
        plant = PLANTS[int(message.topic.split("/")[0])]
        if message.payload == b"auto":
            return plant.order(None)
        order = json.loads(message.payload)
        plant.order(-1000 * order["kw"], order["for_s"])

    client.on_message = on_message
    client.subscribe("+/set")
    for id, plant in PLANTS.items():
        plant.refreshed += id % 40 / 40 * plant.refresh_s - plant.refresh_s
    while not client.loop(0.01):
        for id, plant in PLANTS.items():
            if plant.step():
                client.publish(f"{id}/state", json.dumps({"ac": {"kw": -plant.power_w / 1000}, "soc": 60}))
                client.publish(f"{id}/hz", 50)


def start_agent(stage: Stage, cluster: Deployment, ids: range) -> subprocess.Popen[bytes]:
    config = stage.folder / f"agent-{ids[0]}.toml"
    with config.open("w") as file:
        for id, keys in zip(ids, cluster.cli("device-keys", *map(str, ids)).splitlines(), strict=False):
            (stage.folder / f"{id}.json").write_text(keys)
            file.write(f'[[appliance]]\nkeys = "{id}.json"\n' + CONFIG.replace("battery/", f"{id}/"))
    return subprocess.Popen([stage.binary, "agent", "--config", config], stderr=subprocess.DEVNULL)


def given_w() -> float:
    return -sum(it.power_w for it in PLANTS.values())


@timed_case
def slow_meters_double_dispatch(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20, 80], appliances=[Appliance(0, 0, 0) for _ in range(20)])
    Home.start_broker(stage.folder / "mosquitto.conf")
    client = Client(CallbackAPIVersion.VERSION2)
    wait_for("the broker", lambda: client.connect("127.0.0.1", PORT) == 0, 10)
    threading.Thread(target=serve, args=[client], daemon=True).start()
    agents = [start_agent(stage, cluster, range(first, first + 40)) for first in (20, 60)]
    wait_for("the reserve", lambda: (cluster.get("/v1/regions/0")["reserve_up_w"] or 0) > 280_000, 40)
    dispatch(cluster, 40_000)
    time.sleep(8)
    if not stage.control:
        agents[1].kill()
    Trace(given_w, 65)
    usual_w = statistics.median(Trace(given_w, 20).values)
    return verdict(
        abs(usual_w / 40_000 - 1) < 0.05, f"from 65 to 85 s later, a dispatch of 40000 W gets {usual_w:.0f} W"
    )
