"""Each of 24 regions has one battery behind the agent, whose meter refreshes every 2.4 s, each at another moment.

Two gateways are drained and added again, so feeders move in good order. Every battery must keep its setpoint.
The control moves nothing.
"""

import itertools
import json
import subprocess
import threading
import time

from paho.mqtt.client import Client, MQTTMessage
from paho.mqtt.enums import CallbackAPIVersion

from agent.home import Home
from agent.mqtt_battery import CONFIG, PORT
from agent.plant import Plant
from harness import Deployment, wait_for

from ..case import Stage, Wrong, need, timed_case, verdict

REGIONS, REFRESH_S = 24, 2.4


def serve(client: Client, plants: list[Plant]) -> None:
    def on_message(_client: Client, _data: object, message: MQTTMessage) -> None:
        plant = plants[int(message.topic.split("/")[0])]
        if message.payload == b"auto":
            return plant.order(None)
        order = json.loads(message.payload)
        plant.order(-1000 * order["kw"], order["for_s"])

    client.on_message = on_message
    client.subscribe("+/set")
    for id, plant in enumerate(plants):
        plant.refreshed -= id / len(plants) * plant.refresh_s
    while not client.loop(0.01):
        for id, plant in enumerate(plants):
            if plant.step():
                client.publish(f"{id}/state", json.dumps({"ac": {"kw": -plant.power_w / 1000}, "soc": 60}))
                client.publish(f"{id}/hz", 50)


def start_batteries(stage: Stage, cluster: Deployment, plants: list[Plant]) -> None:
    """Behind a broker and one agent. They are the cluster's first devices."""
    Home.start_broker(stage.folder / "mosquitto.conf")
    client = Client(CallbackAPIVersion.VERSION2)
    wait_for("the broker", lambda: client.connect("127.0.0.1", PORT) == 0, 10)
    threading.Thread(target=serve, args=[client, plants], daemon=True).start()
    with (config := stage.folder / "agent.toml").open("w") as file:
        for id, keys in enumerate(cluster.cli("device-keys", f"0-{len(plants) - 1}").splitlines()):
            (stage.folder / f"{id}.json").write_text(keys)
            file.write(f'[[appliance]]\nkeys = "{id}.json"\n' + CONFIG.replace("battery/", f"{id}/"))
    subprocess.Popen([stage.binary, "agent", "--config", config], stderr=(stage.folder / "agent.log").open("w"))


@timed_case
def drain_reverts_slow_region(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [1] * REGIONS, REGIONS)
    cluster.start()
    cluster.order("default-limit", "--w-per-device", "100000", "--force")
    start_batteries(stage, cluster, plants := [Plant(0, refresh_s=REFRESH_S, haste=0) for _ in range(REGIONS)])
    for region in range(REGIONS):
        cluster.order("setpoint", str(region), "--activation", "0.5", "--for-s", "600")
    wait_for("the setpoints", lambda: all(it.setpoint_w for it in plants))
    time.sleep(8)
    began, began_ms = time.monotonic(), int(1000 * time.time())
    for name in cluster.named("gateway")[:2]:
        for verb in "drain", "add":
            if not stage.control:
                cluster.order("node", verb, name)
            time.sleep(12)
    ended_ms = int(1000 * time.time())
    releases = [sum(at > began and watts is None for at, watts in it.orders) for it in plants]
    time.sleep(2)
    for id in range(REGIONS):
        rows = cluster.pages(f"/v1/devices/{id}/readings?", "readings", began_ms, ended_ms)
        times = [row["time"] for row in rows if not row.get("carried")]
        gap_ms = max(later - at for at, later in itertools.pairwise(times))
        need(gap_ms < 2900, f"device {id} has no saved measurement for {gap_ms} ms")
    hit = sum(map(bool, releases))
    return verdict(not hit, f"{hit} of {REGIONS} batteries were released, though all their measurements are saved", hit)
