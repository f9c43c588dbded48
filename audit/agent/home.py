"""A cluster, 20 native devices on feeder 0 that measure the frequency, and one agent's appliances on feeder 1."""

import logging
import re
import subprocess
from contextlib import ExitStack
from pathlib import Path

from harness import Deployment, Fleet, Json, wait_for
from harness.home_firewall import GROUP, TO_DEVICES, follow_devices

from . import mqtt_battery
from .inverter import Inverter
from .plant import RATED_W, Plant
from .stalls import Stalls

NATIVE = range(20)
STEERED = ["setpoint", "rates", "cap", "mqtt"]
TUNNEL = '[[tunnel]]\nname = "a"\npublic = "127.0.9.1:443"\n'

# It logs each unit that the agent tries in vain.
logging.getLogger("pymodbus").setLevel(logging.CRITICAL)


def udp_ports(pid: int) -> list[int]:
    """In the order in which the process has opened them."""
    sockets = subprocess.run(["ss", "-Hunap"], check=True, capture_output=True, text=True).stdout
    found = re.findall(rf":(\d+) .*pid={pid},fd=(\d+)", sockets)
    return [int(port) for port, _ in sorted(found, key=lambda it: int(it[1]))]


class Home:
    def __init__(self, binary: Path, folder: Path, cleanup: ExitStack) -> None:
        self.config, self.log = folder / "agent.toml", folder / "agent.log"
        self.stalls = Stalls()
        self.inverters = {
            "setpoint": Inverter(Plant(500), 5020, [701, 702, 704, 713]),
            "rates": Inverter(Plant(-500), 5021, [103, 124], unit=126),
            "cap": Inverter(Plant(-3000, None), 5022, [113, 121, 123], base=0),
            "no timer": Inverter(Plant(-2000, None), 5023, [101, 121, 123]),
            "false timer": Inverter(Plant(-1000, None), 5024, [101, 121, 123]),
        }
        self.inverters["no timer"].put(WMaxLimPct_RvrtTms=0xFFFF)
        self.inverters["false timer"].ignored = "WMaxLimPct_RvrtTms"
        broker = cleanup.enter_context(self.start_broker(folder / "mosquitto.conf"))
        cleanup.callback(broker.kill)
        self.mqtt = wait_for("the broker", lambda: mqtt_battery.MqttBattery(Plant(1000)), 10)
        self.plants = {name: it.plant for name, it in self.inverters.items()} | {"mqtt": self.mqtt.plant}
        self.ids = {name: id for id, name in enumerate(self.plants, len(NATIVE))}

        self.cluster = Deployment.init(binary, folder, [len(NATIVE), len(self.plants)], tables=TUNNEL)
        cleanup.callback(self.cluster.stop)
        self.cluster.start()
        self.cluster.order("default-limit", "--w-per-device", "10000")
        self.config.write_text("".join(map(self.entry, self.plants)))
        self.command = [str(binary), "agent", "--config", str(self.config)]
        self.start_agent()
        cleanup.callback(self.kill_agent)
        self.fleet = Fleet(self.cluster)
        self.fleet.switch_on(NATIVE)
        self.fleet.wait_until_steady()

    @staticmethod
    def start_broker(config: Path) -> subprocess.Popen[bytes]:
        # The namespace has no other user to change to.
        settings = ["allow_anonymous true", "user root", "log_type error", "set_tcp_nodelay true"]
        config.write_text("\n".join([f"listener {mqtt_battery.PORT} 127.0.0.1", *settings, ""]))
        return subprocess.Popen(["mosquitto", "-c", config])

    def entry(self, name: str) -> str:
        id, inverter = self.ids[name], self.inverters.get(name)
        self.config.with_name(f"{id}.json").write_text(self.cluster.cli("device-keys", str(id)))
        link = f'sunspec.address = "127.0.0.1:{inverter.port}"' if inverter else mqtt_battery.CONFIG
        # A cap has no sign, so this must change nothing.
        link += "\nsunspec.invert_setpoint = true" if name == "cap" else ""
        return f'[[appliance]]\nkeys = "{id}.json"\ndelay_ms = 400\n{link}\n'

    def start_agent(self) -> None:
        with self.log.open("a") as log:
            self.agent = subprocess.Popen(self.command, stderr=log, group=GROUP)

    def kill_agent(self) -> None:
        self.agent.kill()
        self.agent.wait()

    def agent_ports(self) -> list[int]:
        assert self.agent.poll() is None, (
            f"the agent ended with {self.agent.returncode}: {self.log.read_text()[-2000:]}"
        )
        return udp_ports(self.agent.pid)

    def to_agent(self) -> str:
        """In nft's terms, the datagrams for its devices."""
        follow_devices(self.agent_ports())
        return TO_DEVICES

    def set_frequency(self, hz: float) -> None:
        for id in NATIVE:
            self.fleet.appliances[id].true_mhz = round(hz * 1000)
        for plant in self.plants.values():
            plant.hz = hz

    def wait_for_power(self, wanted_w: dict[str, float]) -> None:
        def is_reached() -> bool:
            return all(abs(self.plants[name].power_w - watts) < 60 for name, watts in wanted_w.items())

        try:
            wait_for(f"the powers {wanted_w}", is_reached, 40)
        except TimeoutError as error:
            error.add_note(f"{[plant.power_w for plant in self.plants.values()]}\n{self.log.read_text()[-4000:]}")
            raise

    def push(self) -> None:
        """A frequency at which batteries charge in full, and solar stops."""
        self.set_frequency(50.3)
        self.wait_for_power({name: 0 if name == "cap" else RATED_W for name in STEERED})

    def wait_for_default(self) -> None:
        self.wait_for_power({name: plant.own_w for name, plant in self.plants.items()})

    def readings(self, name: str, start_ms: int, end_ms: int) -> list[Json]:
        return self.cluster.pages(f"/v1/devices/{self.ids[name]}/readings?", "readings", start_ms, end_ms)
