"""Power is judged at the appliances. Each test leaves the agent running."""

import os
import signal
import subprocess
import tempfile
import time
import unittest
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness import DeviceProcess, wait_for
from harness.home_firewall import FROM_DEVICES, TO_DEVICES, follow_devices

from .home import STEERED, Home, udp_ports
from .plant import RATED_W

HOLD_S, TIMER_S, SLACK_S = 2, 3, 0.7
MODBUS = {"setpoint", "rates", "cap"}


@contextmanager
def dropping(packets: str) -> Iterator[None]:
    rules = f"table inet cut {{ chain input {{ type filter hook input priority 0; {packets} drop; }}; }}"
    subprocess.run(["nft", rules], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet cut"], check=True)


class Agent(unittest.TestCase):
    home: Home

    @classmethod
    def setUpClass(cls) -> None:
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.home = Home(Path(os.environ["NORDLICHT"]), folder, cls.enterClassContext(ExitStack()))

    def assert_reverts(self, within_s: float) -> set[str]:
        """Returns the appliances whose own timers did it."""
        plants, began = self.home.plants, time.monotonic()
        lapses = {name: plants[name].lapses for name in STEERED}
        self.home.wait_for_default()
        for name in STEERED:
            orders = plants[name].orders
            last_set = max(place for place, (_, watts) in enumerate(orders) if watts is not None)
            self.assertLess(self.home.stalls.running_s(began, orders[last_set + 1][0]), within_s + SLACK_S, name)
        return {name for name in STEERED if plants[name].lapses > lapses[name]}

    def assert_no_setpoint(self, since: float) -> None:
        for name, plant in self.home.plants.items():
            self.assertEqual([watts for at, watts in plant.orders if at > since and watts is not None], [], name)

    def test_a_step_moves_those_that_are_safe_to_steer_until_a_battery_is_empty(self) -> None:
        home, battery = self.home, self.home.plants["setpoint"]
        home.push()
        wait_for("the reason", lambda: "model 123 does not keep its timer" in home.log.read_text(), 10)
        self.assertIn("model 123 has no timer", home.log.read_text())
        self.assertEqual(home.inverters["no timer"].writes, 0)
        self.assertEqual({watts for _, watts in home.plants["false timer"].orders}, {None})

        home.inverters["setpoint"].put(WSet_SF=-2, WSet=-RATED_W * 100)
        home.set_frequency(49.7)
        home.wait_for_power({name: -3000 if name == "cap" else -RATED_W for name in STEERED})
        began, orders, battery.haste = time.monotonic(), len(home.plants["rates"].orders), 2000
        home.wait_for_power({"setpoint": battery.own_w, "rates": -RATED_W})
        self.assertIsNone(battery.setpoint_w)
        battery.haste, battery.percent = 1, 60
        self.assertLessEqual(len(home.plants["rates"].orders) - orders, time.monotonic() - began + 1)

    def test_a_dispatch_is_met_also_while_readings_are_lost_and_is_not_called_missed(self) -> None:
        home = self.home
        home.set_frequency(50.0)
        home.wait_for_default()
        # The inverter that doesn't keep its timer offers 1 kW more until it is tried.
        wait_for("the reserve", lambda: (home.cluster.get("/v1/regions/0")["reserve_down_w"] or 0) >= 73_900, 40)
        self.addCleanup(home.cluster.order, "clear-dispatch", "0")
        home.cluster.order("dispatch", "0", "--mw", "-0.037", "--for-s", "60")
        half_way = {"setpoint": 2250.0, "rates": 1750, "cap": -1500, "mqtt": 2500}
        home.wait_for_power(half_way)
        time.sleep(4)
        self.assertFalse(home.cluster.get("/v1/regions/0")["dispatch_missed"])
        follow_devices(home.agent_ports())
        with dropping(f"{FROM_DEVICES} udp dport {home.cluster.gateway_ports()}"):
            time.sleep(4)
            home.wait_for_power(half_way)

    def test_where_udp_is_blocked_they_follow_through_a_tunnel_and_a_stall_only_ends_that(self) -> None:
        home, cluster, python_id = self.home, self.home.cluster, max(self.home.ids.values()) + 1
        tunnel = self.enterContext(
            subprocess.Popen([cluster.binary, "tunnel", "--config", cluster.dir / "tunnels/a.toml"])
        )
        self.addCleanup(tunnel.kill)

        def enrol(action: str) -> None:
            (rows := cluster.folder / "rows.csv").write_text(f"device,feeder,action\n{python_id},0,{action}\n")
            cluster.order("enrol", str(rows))

        def connections() -> set[str]:
            devices = [cluster.get(f"/v1/devices/{id}") for id in (*home.ids.values(), python_id)]
            return {it["connection"] if it["state"] == "reporting" else it["state"] for it in devices}

        home.push()
        enrol("enrol")
        self.addCleanup(enrol, "revoke")
        python = DeviceProcess(cluster, python_id)
        self.addCleanup(python.stop)
        wait_for("UDP", lambda: connections() == {"direct"}, 60)
        follow_devices([*home.agent_ports(), *udp_ports(python.process.pid)])
        with dropping(TO_DEVICES):
            wait_for("the tunnel", lambda: connections() == {"tunnel"}, 60)
            home.set_frequency(50.0)
            home.wait_for_default()
            home.push()
            tunnel.send_signal(signal.SIGSTOP)
            self.assert_reverts(HOLD_S)
            home.set_frequency(50.0)
            time.sleep(1)
            resumed = time.monotonic()
            tunnel.send_signal(signal.SIGCONT)
            time.sleep(2)
            self.assert_no_setpoint(resumed)
            home.push()
        wait_for("UDP again", lambda: connections() == {"direct"}, 120)

    def test_each_refresh_is_one_new_reading_and_a_frozen_meter_gives_none(self) -> None:
        home, frozen = self.home, self.home.plants["rates"]
        home.push()
        frozen.refresh_s = 1e9
        self.addCleanup(setattr, frozen, "refresh_s", 1)
        home.wait_for_power({"rates": frozen.own_w})

        def watch_without_a_stall() -> int | None:
            """In a stall, devices rightly skip readings and revert."""
            since = time.monotonic()
            home.wait_for_power({name: RATED_W for name in ("setpoint", "mqtt")} | {"cap": 0})
            time.sleep(2)
            start_ms = int(time.time()) * 1000
            time.sleep(4)
            return None if home.stalls.any_since(since) else start_ms

        wait_for("the trial", lambda: not home.cluster.get(f"/v1/devices/{home.ids['false timer']}")["following"], 40)
        start_ms = wait_for("six seconds without a stall", watch_without_a_stall, 180)
        windows = home.cluster.pages("/v1/feeders/windows?ids=1&", "windows", start_ms, start_ms + 3000)
        saved = {name: home.readings(name, start_ms, start_ms + 3000) for name in home.plants}
        # Five meters refresh three times. One at an edge may fall on either side.
        self.assertAlmostEqual(sum(not row["carried"] for rows in saved.values() for row in rows), 15, delta=5)
        self.assertEqual(sum(it["devices"] for it in windows), sum(map(len, saved.values())))
        region = home.cluster.get("/v1/regions/0")
        self.assertEqual((region["heard_within_ms"], region["slow_devices"]), (1700, 6))
        wait_for("25 of 26", lambda: home.cluster.get("/v1/regions/0")["heard_coverage"] == 0.961538, 5)
        for name, plant in home.plants.items():
            rows = [(row["power_w"], row["frequency_hz"], row["following"]) for row in saved[name]]
            expected = {(round(plant.power_w), 50.3, name in STEERED)} if plant is not frozen else set()
            self.assertEqual(set(rows), expected, name)

    def test_a_stop_releases_them_and_is_saved(self) -> None:
        home = self.home
        home.push()
        self.addCleanup(home.cluster.order, "resume")
        home.cluster.order("emergency-stop")
        self.assertEqual(self.assert_reverts(0), set())
        since, states = time.monotonic(), list(home.config.parent.glob("*.state"))
        self.assertEqual(len(states), len(home.plants))
        wait_for("the saved stops", lambda: all("stopped = 0" not in it.read_text() for it in states), 10)
        self.assert_no_setpoint(since)

    def test_timers_and_the_last_will_end_the_setpoints_of_a_killed_agent(self) -> None:
        self.home.push()
        self.home.kill_agent()
        self.addCleanup(self.home.start_agent)
        self.assertEqual(self.assert_reverts(TIMER_S), MODBUS)
        orders = len(self.home.mqtt.plant.orders)
        self.home.mqtt.subscribe()
        time.sleep(0.3)
        self.assertEqual(len(self.home.mqtt.plant.orders), orders, "nothing is retained")

    def test_an_agent_that_is_told_to_end_releases_them_itself(self) -> None:
        self.home.push()
        self.home.agent.terminate()
        self.addCleanup(self.home.start_agent)
        self.assertEqual(self.assert_reverts(0), set())
        self.assertEqual(self.home.agent.wait(5), 0)

    def test_a_paused_agent_writes_no_old_setpoint_when_it_wakes(self) -> None:
        home = self.home
        home.push()
        home.agent.send_signal(signal.SIGSTOP)
        self.addCleanup(home.agent.send_signal, signal.SIGCONT)
        self.assertLessEqual(MODBUS, self.assert_reverts(TIMER_S))
        # Its socket holds only commands that are too old to accept.
        with dropping(home.to_agent()):
            time.sleep(0.5)
            since = time.monotonic()
            home.agent.send_signal(signal.SIGCONT)
            time.sleep(1)
            self.assert_no_setpoint(since)

    def test_cut_off_from_the_cluster_it_releases_them_when_the_hold_ends(self) -> None:
        self.home.push()
        with dropping(self.home.to_agent()):
            self.assertEqual(self.assert_reverts(HOLD_S), set())

    def test_cut_off_from_the_appliances_it_leaves_them_to_their_timers_and_comes_back(self) -> None:
        self.home.push()
        # The battery's own link to the broker is cut too.
        with dropping("tcp dport { 1883, 5020-5024 }"):
            self.assertLessEqual(MODBUS, self.assert_reverts(TIMER_S))
        self.home.push()

    def test_it_holds_no_huge_pages(self) -> None:
        self.home.push()
        self.assertRegex(Path(f"/proc/{self.home.agent.pid}/smaps_rollup").read_text(), r"AnonHugePages: +0 kB")

    def test_a_second_agent_is_refused(self) -> None:
        self.home.push()
        second = subprocess.run(self.home.command, capture_output=True, text=True, timeout=10)
        self.assertEqual(second.returncode, 2)
        self.assertIn("another agent runs device 20", second.stderr)

    def test_the_probe_says_what_it_found_and_writes_nothing(self) -> None:
        home = self.home
        home.kill_agent()
        self.addCleanup(home.start_agent)
        home.wait_for_default()
        writes = [it.writes for it in home.inverters.values()], len(home.mqtt.plant.orders)
        found = subprocess.run([*home.command, "--probe"], capture_output=True, text=True, check=True).stdout
        for fact in ["unit 126", "register 0,", "3000 W fed in", "1000 W drawn", "by model 704", "has no timer"]:
            self.assertIn(fact, found)
        self.assertEqual(([it.writes for it in home.inverters.values()], len(home.mqtt.plant.orders)), writes)
