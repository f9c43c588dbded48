"""Checks device.py against the vectors of docs/protocol.md, and against a real cluster.

NORDLICHT=target/release/nordlicht python3 -m unittest discover -s examples
"""

import os
import re
import signal
import tempfile
import time
import unittest
from pathlib import Path

from device import MS, SECOND, Address, Alarm, Device, Seat
from testbed import Cluster, DeviceProcess, Json, wait_for

PAGE = Path(__file__).parents[1] / "docs" / "protocol.md"
NAMES = "reading sentinel ack join route hello waiting welcome public_key command root list"


def vectors() -> dict[str, bytes]:
    block = PAGE.read_text().split("```")[-2]
    return dict(zip(NAMES.split(), map(bytes.fromhex, re.split(r"(?m)(?:^#.*\n)+", block)[1:]), strict=True))


class Vectors(unittest.TestCase):
    """The device boots at 0, sends the vectors' hello at 1 s, and is welcomed at once."""

    def setUp(self) -> None:
        self.vectors = vectors()
        self.sent: list[tuple[bytes, Address]] = []
        self.events: list[Json] = []
        keys: Json = {
            "id": 70000,
            "telemetry_key": bytes(range(16)).hex(),
            "control_key": bytes(range(16, 32)).hex(),
            "root_public_key": self.vectors["root"].hex(),
            "command_public_key": self.vectors["public_key"].hex(),
            "relays": ["192.0.2.3:7003"],
        }
        self.device = Device(
            keys,
            boot_count=3,
            now=0,
            send=lambda datagram, address: self.sent.append((datagram, address)),
            meter=lambda _: (49987, 0x4C, -2500),
            report=lambda event, **facts: self.events.append({"event": event, **facts}),
        )
        self.device.hello_counter, self.device.round_trip = 1, 10 * MS
        self.device.greet(SECOND)
        self.device.receive(SECOND, self.vectors["welcome"])

    def test_hello_and_welcome(self) -> None:
        self.assertEqual(self.sent, [(self.vectors["hello"], ("192.0.2.3", 7003))])
        self.assertEqual((self.device.seat, self.device.region), (Seat(17, 1234), 5))
        self.assertEqual(self.device.relays, [("192.0.2.3", 7003), ("192.0.2.4", 7004)])

    def test_a_hello_before_any_welcome_tells_the_uptime(self) -> None:
        self.device.round_trip = 0
        self.device.greet(5 * SECOND)
        self.assertEqual(self.sent[1][0], self.vectors["waiting"])

    def test_reading_sentinel_and_ack(self) -> None:
        due = [w for w in range(9_000_000_000, 9_000_000_100) if Seat(17, 1234).is_sentinel(w, 100)]
        self.assertEqual(due, [9_000_000_069])
        self.device.sentinel_every = 1
        self.device.tick(SECOND + 48 * MS)
        self.assertEqual(self.sent[1], (self.vectors["reading"], ("192.0.2.1", 7001)))
        self.assertEqual(self.sent[2], (self.vectors["sentinel"], ("192.0.2.3", 7003)))
        self.device.receive(SECOND + 60 * MS, self.vectors["ack"])
        self.assertEqual(self.events[-1], {"event": "acked", "time": 1_800_000_000_048, "verdict": "saved"})
        self.assertEqual(self.device.credit, 4)

    def test_only_a_reading_that_an_ack_has_overtaken_is_sent_again(self) -> None:
        def sent_for(windows: range) -> int:
            for window in windows:
                self.device.acked = SECOND + 200 * MS * window
                self.device.tick(self.device.acked + 48 * MS)
            return [datagram for datagram, _ in self.sent].count(self.vectors["reading"])

        self.assertEqual(sent_for(range(10)), 1)
        self.device.on_ack(3 * SECOND, b"\x20" + bytes(5) + (9_000_000_001).to_bytes(5, "little") + b"\1\0\0\0\4")
        self.assertEqual(sent_for(range(10, 12)), 2)

    def test_a_ramp_raises_two_alarms_and_none_if_answered(self) -> None:
        for activation, alarms in (0, 2), (100, 0):
            alarm, votes = (
                Alarm(),
                [(50_000, 0)] * 3 + [(50_000 - 30 * step, activation * step) for step in range(1, 6)],
            )
            self.assertEqual(sum(alarm.on_vote(*vote) for vote in votes), alarms)

    def test_join_and_route(self) -> None:
        self.device.tick(2 * SECOND + MS)
        self.assertEqual(self.sent[-1], (self.vectors["join"], ("2001:db8::2", 7002)))
        self.device.gateways = []
        self.device.receive(2 * SECOND + 2 * MS, self.vectors["route"])
        self.assertEqual(self.device.gateways, [("192.0.2.1", 7001), ("2001:db8::2", 7002)])

    def test_command_is_held_and_its_copy_renews_nothing(self) -> None:
        self.device.receive(SECOND + 150 * MS, self.vectors["command"])
        self.device.receive(SECOND + 300 * MS, self.vectors["command"])
        self.assertEqual(self.events[-1]["reason"], "superseded")
        self.device.tick(3 * SECOND + 90 * MS)
        self.assertEqual(self.device.order, -200)
        self.device.tick(3 * SECOND + 100 * MS)
        self.assertIsNone(self.device.order)

    def test_only_a_signed_key_list_is_taken(self) -> None:
        listed = b"\x90" + bytes(4) + self.vectors["list"]
        self.device.receive(SECOND, listed[:9] + bytes([listed[9] ^ 1]) + listed[10:])
        self.assertEqual(len(self.device.command_keys()), 1)
        self.device.receive(SECOND, listed)
        self.assertEqual(len(self.device.command_keys()), 2)
        self.device.receive(SECOND + 150 * MS, self.vectors["command"])
        self.assertEqual(self.device.order, -200)

    def test_late_command_is_stale(self) -> None:
        self.device.receive(SECOND + 400 * MS, self.vectors["command"])
        self.assertEqual((self.device.order, self.events[-1]["reason"]), (None, "stale"))

    def test_no_damaged_command_is_applied(self) -> None:
        command = self.vectors["command"]
        for at in range(len(command)):
            self.device.receive(SECOND + 150 * MS, command[:at])
            self.device.receive(SECOND + 150 * MS, command[:at] + bytes([command[at] ^ 1]) + command[at + 1 :])
        self.assertIsNone(self.device.order)


class RealCluster(unittest.TestCase):
    cluster: Cluster

    @classmethod
    def setUpClass(cls) -> None:
        if "NORDLICHT" not in os.environ:
            raise RuntimeError("set NORDLICHT to the path of a built nordlicht binary")
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.cluster = Cluster(Path(os.environ["NORDLICHT"]).resolve(), folder, devices=600)
        cls.addClassCleanup(cls.cluster.stop)

    def attach(self, number: int, region: int) -> DeviceProcess:
        self.cluster.enrol([number], feeder=region, region=region)
        device = DeviceProcess(self.cluster, number)
        self.addCleanup(device.stop)
        wait_for("an ack", lambda: device.events("acked", verdict="saved"))
        wait_for("a command", lambda: device.events("applied"))
        return device

    def assert_stored(self, device: DeviceProcess, acks: list[Json]) -> None:
        times = {ack["time"] for ack in acks}
        sent = [(r["time"], r["power_w"]) for r in device.events("sampled") if r["time"] in times]
        path, start, end = f"/v1/devices/{device.id}/readings?", min(times) - 200, max(times) + 200
        stored = wait_for("its readings", lambda: self.cluster.pages(path, "readings", start, end))
        self.assertEqual([(r["time"], r["power_w"]) for r in stored if r["time"] in times], sent)

    def test_acked_readings_are_stored_once_across_a_reboot(self) -> None:
        device = self.attach(900_000, region=0)
        device.stop()
        since = len(device.events())
        device.start()
        wait_for("ten more acks", lambda: len(device.events("acked", since, verdict="saved")) >= 10)
        self.assert_stored(device, device.events("acked", verdict="saved"))

    def test_it_obeys_a_setpoint(self) -> None:
        device = self.attach(900_001, region=1)
        self.cluster.cli("setpoint", "1", "--activation", "0.437", "--for-s", "600")
        wait_for("the setpoint", lambda: device.events("applied", order=437))

    def test_it_reverts_and_rejects_commands_that_waited_too_long(self) -> None:
        device = self.attach(900_002, region=2)
        device.process.send_signal(signal.SIGSTOP)
        time.sleep(4)  # Commands pile up in its socket, and its hold runs out.
        since = len(device.events())
        device.process.send_signal(signal.SIGCONT)
        wait_for("a stale command", lambda: device.events("rejected", since, reason="stale"))
        wait_for("a fresh command", lambda: device.events("applied", since))
        self.assertTrue(device.events("reverted"))

    def test_it_reverts_without_controllers_though_acks_go_on(self) -> None:
        device = self.attach(900_003, region=3)
        controllers = [node["pid"] for node in self.cluster.status()["nodes"] if node["role"] == "controller"]
        try:
            for pid in controllers:
                os.kill(pid, signal.SIGSTOP)
            wait_for("its default", lambda: not device.events("sampled")[-1]["state"] & 4)
            since = len(device.events())
            wait_for("an ack", lambda: device.events("acked", since, verdict="saved"))
            self.assertTrue(device.events("reverted"))
        finally:
            for pid in controllers:
                os.kill(pid, signal.SIGCONT)
        wait_for("a fresh command", lambda: device.events("applied", since))

    def test_it_moves_to_another_region_and_loses_nothing(self) -> None:
        device = self.attach(900_004, region=0)
        self.cluster.enrol([device.id], feeder=2, region=2, action="move")
        wait_for("its new seat", lambda: device.events("seated", feeder=2))
        since = len(device.events())
        wait_for("a command there", lambda: device.events("applied", since))
        first_ack = device.events("acked", verdict="saved")[0]["time"]
        sampled = {r["time"] for r in device.events("sampled") if r["time"] >= first_ack}
        wait_for("every ack", lambda: sampled <= {a["time"] for a in device.events("acked", verdict="saved")})
        self.assert_stored(device, device.events("acked", verdict="saved"))

    def test_it_takes_its_new_seat_when_it_is_enrolled_again(self) -> None:
        device = self.attach(900_005, region=1)
        since = len(device.events())
        self.cluster.enrol([device.id], feeder=1, region=1, action="revoke")
        wait_for("a refusal", lambda: device.events("acked", since, verdict="not_enrolled"))
        since = len(device.events())
        self.cluster.enrol([device.id], feeder=1, region=1)
        wait_for("its new seat", lambda: device.events("seated", since))
        since = len(device.events())
        wait_for("an ack there", lambda: device.events("acked", since, verdict="saved"))
