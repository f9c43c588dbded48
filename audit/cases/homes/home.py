"""A real cluster with one real agent."""

import subprocess
import time

from harness import Appliance, Deployment, Fleet, Json, wait_for, within

from ..case import Stage, need


class Home:
    """Feeder 0 has 20 native meters, by default without headroom. Feeder 1 has the agent's appliances."""

    first_id = 20

    def __init__(self, stage: Stage, *links: str, delay_ms: int = 1000, native_w: int = 0, tables: str = "") -> None:
        self.cluster = cluster = Deployment.init(stage.binary, stage.folder, [20, len(links)], tables=tables)
        cluster.start()
        cluster.order("default-limit", "--w-per-device", "100000", "--force")
        self.fleet = Fleet(cluster)
        self.fleet.appliances |= {id: Appliance(0, native_w, native_w) for id in range(20)}
        self.fleet.switch_on(range(20))
        self.fleet.wait_until_steady()
        with (stage.folder / "agent.toml").open("w") as config:
            for id, link in enumerate(links, 20):
                (stage.folder / f"{id}.json").write_text(cluster.cli("device-keys", str(id)))
                config.write(f'[[appliance]]\nkeys = "{id}.json"\ndelay_ms = {delay_ms}\n{link}\n')
        self.agent = subprocess.Popen(
            [stage.binary, "agent", "--config", config.name], stderr=(stage.folder / "agent.log").open("a")
        )

    def log(self) -> str:
        return (self.cluster.folder / "agent.log").read_text()

    def last_words(self) -> str:
        return self.log().strip().rpartition("}: ")[2]

    def region(self) -> Json:
        return wait_for("the region", lambda: self.cluster.get("/v1/regions/0"), 20)

    def reserve(self, way: str) -> int:
        return round(float(self.region()[f"reserve_{way}_w"] or 0))

    def offers(self, way: str, watts: int, seconds: float = 40) -> bool:
        return within(seconds, lambda: abs(self.reserve(way) - watts) <= 0.02 * watts + 20)

    def wait_for_reserve(self, way: str, watts: int, seconds: float = 40) -> None:
        need(self.offers(way, watts, seconds), f"the reserve {way} is {self.reserve(way)} W, not {watts}")

    def wait_for_readings(self) -> None:
        wait_for("a saved reading", lambda: "its readings are saved" in self.log(), 40)

    def activate(self, share: float) -> None:
        self.cluster.order("setpoint", "0", "--activation", str(share), "--for-s", "300")

    def readings(self, seconds: int, appliance: int = 0) -> list[Json]:
        """The new measurements that the cluster saves of it in the next seconds."""
        began = int(time.time() * 1000)
        time.sleep(seconds + 2)
        path = f"/v1/devices/{self.first_id + appliance}/readings?"
        [rows] = wait_for("readings", lambda: [self.cluster.pages(path, "readings", began, began + 1000 * seconds)], 20)
        return [row for row in rows if not row.get("carried")]

    def classes(self, appliance: int) -> list[str]:
        """Those of its next readings."""
        return sorted({row["class"] for row in wait_for("readings", lambda: self.readings(3, appliance), 20)})


class Alone(Home):
    """A region that has only the agent's appliances, dealt out to so many feeders."""

    first_id = 0
    launcher: tuple[str, ...] = ()
    """The words before the agent's own."""

    def __init__(
        self, stage: Stage, links: list[str], delay_ms: int | None = 1000, feeders: int = 1, head: str = ""
    ) -> None:
        delay = f"delay_ms = {delay_ms}\n" if delay_ms else ""
        self.cluster = cluster = Deployment.init(stage.binary, stage.folder, [len(links) // feeders] * feeders)
        cluster.start()
        cluster.order("default-limit", "--w-per-device", "100000", "--force")
        self.config = stage.folder / "agent.toml"
        with self.config.open("w") as config:
            config.write(head)
            for id, keys in enumerate(cluster.cli("device-keys", f"0-{len(links) - 1}").splitlines()):
                (stage.folder / f"{id}.json").write_text(keys)
                config.write(f'[[appliance]]\nkeys = "{id}.json"\n{delay}{links[id]}\n')
        self.start_agent()

    def start_agent(self) -> None:
        log = (self.cluster.folder / "agent.log").open("a")
        self.agent = subprocess.Popen(
            [*self.launcher, self.cluster.binary, "agent", "--config", self.config], stderr=log
        )
