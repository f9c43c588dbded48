"""Checks device.py against the vectors of docs/protocol.md, and against a real cluster.

NORDLICHT=target/release/nordlicht python3 -m unittest discover -s examples
"""

import os
import re
import signal
import struct
import sys
import tempfile
import time
import unittest
from pathlib import Path
from unittest import mock

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from device import (
    ACK,
    DISARMED,
    FOLLOWING,
    HELLO,
    MS,
    OVERRULING,
    SECOND,
    STOPPED,
    WELCOME,
    Address,
    Battery,
    Command,
    Device,
    Reading,
    Seat,
)

sys.path.append(str(Path(__file__).resolve().parents[1] / "audit"))

from harness import Demo, DeviceProcess, Json, wait_for  # noqa: E402

PAGE = Path(__file__).parents[1] / "docs" / "protocol.md"
NAMES = "reading vote ack join headroom route hello waiting held welcome public_key command root list batch live slow"
LOW_REGION = "[[grid]]\nat = 0\nregions = [3]\nhz = 49.85\n"


def vectors() -> dict[str, bytes]:
    block = PAGE.read_text().split("```")[-2]
    return dict(zip(NAMES.split(), map(bytes.fromhex, re.split(r"(?m)(?:^#.*\n)+", block)[1:]), strict=True))


def signed(body: bytes, seed: int = 0x20) -> bytes:
    return body + Ed25519PrivateKey.from_private_bytes(bytes(range(seed, seed + 32))).sign(body)


class StillBattery(Battery):
    charge, measured_mhz = 9, 49_987

    def frequency_mhz(self) -> int:
        return self.measured_mhz

    def power_w(self, order: int) -> int:
        return -2_500

    def headroom_w(self) -> tuple[int, int, int]:
        return -400, 3_000, 4_500


class Vectors(unittest.TestCase):
    """The device boots at 0, sends the vectors' hello at 1 s, and is welcomed at once."""

    def setUp(self) -> None:
        self.vectors = vectors()
        self.sent: list[tuple[bytes, Address]] = []
        self.events: list[Json] = []
        self.battery = StillBattery()
        self.keys: Json = {
            "id": 70000,
            "telemetry_key": bytes(range(16)).hex(),
            "control_key": bytes(range(16, 32)).hex(),
            "generation": 0,
            "spare_keys": bytes(range(128, 192)).hex(),
            "root_public_key": self.vectors["root"].hex(),
            "key_list": self.vectors["list"].hex(),
            "relays": ["192.0.2.3:7003"],
        }
        self.boot()

    def boot(self) -> None:
        self.device = Device(
            self.keys,
            boot_count=3,
            now=0,
            send=lambda datagram, address: self.sent.append((datagram, address)),
            battery=self.battery,
            report=lambda event, **facts: self.events.append({"event": event, **facts}),
        )
        self.device.hello_counter, self.device.round_trip, self.device.welcomed = 1, 10 * MS, True
        self.device.greet(SECOND)
        self.device.receive(SECOND, self.vectors["welcome"])

    def give(self, now: int, verdict: int, window: int, twin: int = 0) -> None:
        fingerprint = self.device.unacked[9_000_000_000 + window].print() ^ twin
        header = bytes([ACK + verdict]) + bytes(5) + (9_000_000_000 + window).to_bytes(5, "little")
        self.device.on_ack(now, header, struct.pack("<IIH", 1, fingerprint, 1024))

    def test_an_ack_for_the_reading_of_a_twin_settles_nothing(self) -> None:
        self.device.tick(SECOND + 48 * MS)
        for twin in 1, 0:
            self.give(2 * SECOND, 0, 0, twin)
            self.assertEqual(len(self.device.unacked), twin)

    def test_a_summary_settles_the_readings_of_lost_acks_unless_they_are_a_twins(self) -> None:
        for power_w, left in (700, [8_999_999_997, 8_999_999_998, 8_999_999_999]), (-2_500, [8_999_999_998]):
            values = struct.pack("<HBi", 49_987, 0x4C, power_w)[:6]
            windows = range(8_999_999_997, 9_000_000_000)
            self.device.unacked = {window: Reading(200 * window + 48, values, 0, 0) for window in windows}
            self.device.receive(SECOND, self.vectors["ack"])
            self.assertEqual(list(self.device.unacked), left)

    def test_batch(self) -> None:
        values = [struct.pack("<HBi", 49_987, 0x4C, power_w)[:6] for power_w in (-2_500, 700)]
        self.device.counter = 3
        readings = [Reading(1_800_000_000_048 + 200 * at, it, 0, 0) for at, it in enumerate(values)]
        self.device.transmit_batch(SECOND, Seat(17, 1234), readings)
        self.assertEqual(self.sent[-1][0], self.vectors["batch"])

    def test_readings_wait_for_their_turn_while_acks_allow_batches_unless_power_changes(self) -> None:
        values = [struct.pack("<HBi", 49_987, 0x4C, power_w)[:6] for power_w in (-2_500, 700)]
        readings = [Reading(1_800_000_000_048 + 200 * at, it, 1, 0) for at, it in enumerate(values)]
        self.device.transmit(SECOND, Seat(17, 1234), readings)
        self.assertEqual(self.sent[-1][0], self.vectors["live"])
        waiting = []
        for window, power_w in enumerate([0, 0, 0, 0, 0, 50, 51]):
            self.device.batches, self.device.acked = True, SECOND + 200 * MS * window
            with mock.patch.object(StillBattery, "power_w", return_value=power_w):
                self.device.tick(self.device.acked + 48 * MS)
            waiting.append(len(self.device.unsent))
        self.assertEqual(waiting, [0, 1, 2, 3, 0, 1, 0])

    def test_hello_and_welcome(self) -> None:
        self.assertEqual(self.sent, [(self.vectors["hello"], ("192.0.2.3", 7003))])
        self.assertEqual((self.device.seat, self.device.region), (Seat(17, 1234), 5))
        self.assertEqual(self.device.relays, [("192.0.2.3", 7003), ("192.0.2.4", 7004)])

    def test_a_hello_before_any_welcome_tells_the_uptime(self) -> None:
        self.device.round_trip, self.device.welcomed, self.device.acked = 0, False, 5 * SECOND
        self.device.greet(5 * SECOND)
        self.assertEqual(self.sent[1][0], self.vectors["waiting"])

    def test_a_hello_after_a_welcome_does_not_pass_for_one_before(self) -> None:
        self.device.round_trip = MS // 2
        self.device.greet(5 * SECOND)
        self.assertEqual(self.sent[1][0][13], 1)

    def test_a_relay_that_turns_it_away_ends_its_orders_only_if_its_gateway_agrees(self) -> None:
        for is_refused in (False, True):
            self.device.is_refused = is_refused
            self.device.greet(SECOND)
            self.device.on_welcome(
                SECOND, bytes([WELCOME]), struct.pack("<II", 3, self.device.hello_counter) + bytes(122)
            )
            self.assertEqual(bool(self.device.tickets), not is_refused)

    def test_both_relays_end_its_orders_whatever_its_gateway_says(self) -> None:
        self.device.greet(SECOND)
        for counter in (self.device.hello_counter - 1, self.device.hello_counter):
            self.device.on_welcome(SECOND, bytes([WELCOME]), struct.pack("<II", 3, counter) + bytes(122))
        self.assertEqual(self.device.tickets, [])

    def test_so_does_one_relay_with_a_current_map_after_a_prompt(self) -> None:
        self.device.must_greet = False
        self.device.on_welcome(5 * SECOND, bytes([WELCOME]), bytes(130))
        self.assertTrue(self.device.tickets)
        self.device.acked = 5 * SECOND
        with mock.patch.object(self.device, "is_greeting_due", return_value=False):
            self.device.tick(5 * SECOND)
        self.assertEqual(self.device.greeted, 5 * SECOND)
        refusal = struct.pack("<II33xQ81x", 3, self.device.hello_counter, 13)
        self.device.on_welcome(5 * SECOND, bytes([WELCOME]), refusal)
        self.assertEqual(self.device.tickets, [])

    def test_reading_vote_headroom_and_ack(self) -> None:
        self.device.command, self.device.hold_until = Command.parse(self.vectors["command"]), 2 * SECOND
        self.device.ticket, self.device.is_counted = self.device.tickets[0], True
        self.device.counter = 2
        self.device.tell_headroom(SECOND, Seat(17, 1234))
        self.device.counter = 1
        with mock.patch.object(Command, "is_contradicted", return_value=False):  # The vector's device follows.
            self.device.tick(SECOND + 48 * MS)
        gateway, relay = ("192.0.2.1", 7001), ("192.0.2.3", 7003)
        expected = ("headroom", gateway), ("reading", gateway), ("vote", relay)
        sent = [(datagram, address) for datagram, address in self.sent if datagram[0] != HELLO]
        self.assertEqual(sent, [(self.vectors[name], address) for name, address in expected])
        self.device.receive(SECOND + 60 * MS, self.vectors["ack"])
        self.assertEqual(self.events[-1], {"event": "acked", "time": 1_800_000_000_048, "verdict": "saved"})
        self.assertEqual(self.device.credit, 1024)

    def test_it_votes_only_from_its_first_reading_on(self) -> None:
        self.device.next_window = 9_000_000_001
        for window, votes in enumerate([0, 1]):
            self.device.tick(SECOND + (48 + 200 * window) * MS)
            self.assertEqual(sum(datagram[0] & 0xFE == 0xC0 for datagram, _ in self.sent), votes)

    def test_only_a_reading_that_an_ack_has_overtaken_is_sent_again(self) -> None:
        def sent_for(windows: range) -> int:
            for window in windows:
                self.device.acked = SECOND + 200 * MS * window
                self.device.tick(self.device.acked + 48 * MS)
            return sum(datagram[:16] == self.vectors["reading"][:16] for datagram, _ in self.sent)

        self.assertEqual(sent_for(range(10)), 1)
        self.give(3 * SECOND, 0, 1)
        self.assertEqual(sent_for(range(10, 12)), 2)

    def test_the_last_phase_of_a_window_is_sampled_with_ticks_five_ms_apart(self) -> None:
        self.device.seat = max((Seat(17, index) for index in range(1000)), key=Seat.phase_ms)
        for ms in range(1, 2000, 5):
            self.device.tick(SECOND + ms * MS)
        self.assertEqual(len(self.device.unacked), 10)

    def test_it_takes_a_new_seat_once_its_oldest_reading_has_moved(self) -> None:
        self.device.welcomed_seat = Seat(18, 1)
        self.device.change_seat(SECOND)
        for window in range(3):
            self.device.tick(SECOND + (48 + 200 * window) * MS)
        for window, feeder in (1, 17), (0, 18):  # The last reading's answer is lost.
            self.give(2 * SECOND, 5, window)
            self.assertEqual(self.device.seat and self.device.seat.feeder, feeder)

    def test_it_sends_a_moved_reading_again_while_welcomes_name_no_other_seat(self) -> None:
        self.device.tick(SECOND + 48 * MS)
        self.give(2 * SECOND, 5, 0)
        self.sent.clear()
        self.device.tick(2 * SECOND + 448 * MS)
        self.assertIn(self.vectors["reading"][:16], [datagram[:16] for datagram, _ in self.sent])

    def test_it_leaves_a_seat_that_gets_no_verdict_while_welcomes_name_another(self) -> None:
        self.device.welcomed_seat = Seat(18, 1)
        for second, feeder in (2, 17), (10, 17), (11, 18):
            self.device.change_seat(second * SECOND)
            self.assertEqual(self.device.seat and self.device.seat.feeder, feeder)

    def test_a_sample_that_contradicts_the_order_leaves_only_the_offset(self) -> None:
        self.device.receive(SECOND + 150 * MS, self.vectors["command"])
        for window, (mhz, order, mode) in enumerate([(50_060, -200, 0x04), (50_059, 100, 0x84), (50_300, -200, 0x04)]):
            self.battery.measured_mhz = mhz
            self.device.tick(SECOND + (248 + 200 * window) * MS)
            self.assertEqual((self.device.order, self.events[-1]["state"] & 0x84), (order, mode))

    def test_a_command_is_dated_after_its_signature_is_checked(self) -> None:
        for verified_ms, event in (400, "rejected"), (160, "applied"):
            self.device.clock = mock.Mock(return_value=SECOND + verified_ms * MS)
            self.device.receive(SECOND + 150 * MS, self.vectors["command"])
            self.assertEqual(self.events[-1]["event"], event)

    def test_a_clock_that_is_set_back_does_not_put_off_the_check(self) -> None:
        self.battery.measured_mhz = 50_000
        self.device.receive(SECOND + 150 * MS, self.vectors["command"])
        self.device.tick(SECOND + 248 * MS)
        self.assertEqual(self.device.order, 100)
        self.device.clock_offset, self.battery.measured_mhz = (self.device.clock_offset or 0) - 180 * MS, 50_300
        self.device.tick(SECOND + 455 * MS)
        self.assertEqual(self.device.order, -200)

    def test_a_command_teaches_the_clocks_that_it_names(self) -> None:
        def command(seq: int, *anchors: tuple[int, int]) -> bytes:
            head = self.vectors["command"][:17] + seq.to_bytes(8, "little") + self.vectors["command"][25:50]
            body = head + bytes([len(anchors), 0, 1, 0, 0]) + b"".join(struct.pack("<QQI", *a, 700) for a in anchors)
            return signed(body + struct.pack("<II", 77, 500))

        for at_ms, datagram, event in (
            (110, command(1, (7, 100 * MS)), "rejected"),
            (120, command(2, (99, 5_100 * MS), (7, 100 * MS)), "applied"),
            (420, command(3, (7, 400 * MS)), "applied"),
            (920, command(4, (7, 700 * MS)), "rejected"),  # It is 220 ms old.
            (930, command(5, (7, 2 * SECOND)), "rejected"),  # That disproves the bound,
            (940, command(6, (7, 920 * MS)), "rejected"),  # which is gone.
        ):
            self.device.receive(SECOND + at_ms * MS, datagram)
            self.assertEqual(self.events[-1]["event"], event, at_ms)

    def obeys(self, seq: int, switch: int = 0, stamp: int = 0, up_to: int = 500) -> int | None:
        """Its order under the vectors' command, with these changes."""
        body = bytearray(self.vectors["command"][:-64])
        body[17:25], body[41:50], body[-4:] = (
            struct.pack("<Q", seq),
            struct.pack("<BQ", switch, stamp),
            struct.pack("<I", up_to),
        )
        self.device.receive(SECOND + 150 * MS, signed(bytes(body)))
        return self.device.order

    def test_it_pushes_only_with_what_a_command_has_counted(self) -> None:
        self.assertEqual(
            [self.obeys(seq, up_to=up_to) for seq, up_to in enumerate([499, 500, 499, 501])], [None, -200] * 2
        )
        with mock.patch.object(StillBattery, "headroom_w", return_value=(0, 3_000, 9_000)):
            self.assertEqual((self.device.order, self.device.greeting_periods(SECOND)[0]), (-100, 16))
        with mock.patch.object(StillBattery, "headroom_w", return_value=(0, 3_000, 450)):
            self.device.greet(SECOND)
        self.assertEqual(self.device.order, -20)

    def test_only_a_later_arming_lifts_a_stop_even_after_a_reboot(self) -> None:
        self.assertIsNone(self.obeys(1, switch=STOPPED, stamp=20))
        self.keys["stop"] = next(event["stop"] for event in self.events if event["event"] == "stop")
        self.boot()
        self.assertEqual((self.obeys(2, stamp=20), self.device.held_by, self.device.claim()), (None, 20, (0, 0)))
        self.assertEqual(self.obeys(3, stamp=21), -200)

    def test_a_disarming_does_not_replace_a_stop_of_the_fleet(self) -> None:
        self.keys["stop"] = "20 30 65535"
        self.boot()
        self.assertEqual((self.obeys(1, stamp=10), self.device.held_by), (None, 20))
        self.assertEqual(self.obeys(2, stamp=21), -200)
        self.assertIsNone(self.obeys(3, switch=DISARMED, stamp=25))
        self.assertEqual((self.device.stopped, self.device.disarmed), (20, 25))

    def test_a_reading_names_no_report_that_is_outdated(self) -> None:
        self.device.tick(SECOND + 48 * MS)
        with mock.patch.object(StillBattery, "headroom_w", return_value=(2_000, 3_000, 4_500)):
            for ms in 248, 5_248:
                self.device.tick(SECOND + ms * MS)
        self.assertEqual([reading.edition for reading in self.device.unacked.values()], [1, 0, 2])

    def test_join_and_route(self) -> None:
        self.device.tick(2 * SECOND + MS)
        self.assertEqual(self.sent[-1], (self.vectors["join"], ("2001:db8::2", 7002)))
        self.device.gateways = []
        self.device.receive(2 * SECOND + 2 * MS, self.vectors["route"])
        self.assertEqual(self.device.gateways, [("192.0.2.1", 7001), ("2001:db8::2", 7002)])

    def test_command_is_held_and_its_copy_renews_nothing(self) -> None:
        self.battery.measured_mhz = 50_110
        self.device.receive(SECOND + 150 * MS, self.vectors["command"])
        self.device.receive(SECOND + 300 * MS, self.vectors["command"])
        self.assertEqual(self.events[-1]["reason"], "superseded")
        self.device.tick(3 * SECOND + 90 * MS)
        self.assertEqual(self.device.order, -200)
        self.device.tick(3 * SECOND + 100 * MS)
        self.assertIsNone(self.device.order)

    def test_only_a_signed_key_list_is_taken(self) -> None:
        body = struct.pack("<H", 3) + 2 * self.vectors["public_key"]
        for seed, keys in (0x20, 2), (0x40, 1):
            self.device.receive(SECOND, b"\x90" + bytes(4) + signed(body, seed))
            self.assertEqual(len(self.device.command_keys()), keys)
        self.assertEqual(self.obeys(1), -200)

    def test_an_order_ends_with_the_key_that_signed_it(self) -> None:
        self.assertEqual(self.obeys(1), -200)
        for number, key, order in (3, "public_key", -200), (4, "root", None):
            body = struct.pack("<H", number) + 2 * self.vectors[key]
            self.device.receive(SECOND + 160 * MS, b"\x90" + bytes(4) + signed(body, 0x40))
            self.assertEqual(self.device.order, order)

    def test_a_key_list_names_the_generation_of_keys_to_greet_with(self) -> None:
        for generation, first in (1, 128), (3, 160):
            body = bytes([0, generation]) + 2 * self.vectors["public_key"]
            self.device.receive(SECOND, b"\x90" + bytes(4) + signed(body, 0x40))
            self.assertEqual(self.device.telemetry_key + self.device.control_key, bytes(range(first, first + 32)))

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
    cluster: Demo

    @classmethod
    def setUpClass(cls) -> None:
        if "NORDLICHT" not in os.environ:
            raise RuntimeError("set NORDLICHT to the path of a built nordlicht binary")
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.cluster = Demo(Path(os.environ["NORDLICHT"]).resolve(), folder, devices=600)
        cls.addClassCleanup(cls.cluster.stop)
        cls.cluster.restart_with_grid(LOW_REGION)

    def attach(self, number: int, region: int, feeder: int | None = None) -> DeviceProcess:
        self.cluster.enrol([number], feeder=feeder or region, region=region)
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

    def test_it_drops_a_response_that_its_meter_contradicts(self) -> None:
        device = self.attach(900_006, region=3)

        def answer_to(hz: float, mode: int, gives: bool) -> Json:
            since = len(device.events())
            device.measure(hz)
            return wait_for(
                f"its answer to {hz} Hz",
                lambda: [
                    sample
                    for sample in device.events("sampled", since)
                    if sample["state"] & 0x84 == mode and (sample["power_w"] < -1500) == gives
                ],
            )[0]

        answer_to(49.85, FOLLOWING, gives=True)
        start = answer_to(50, OVERRULING, gives=False)["time"] // 200 * 200
        path = f"/v1/feeders/windows?ids=3&from={start}&to={start + 200}"
        wait_for("its count", lambda: [w for w in self.cluster.get(path)["windows"] if w["overruling_devices"]])
        answer_to(49.85, FOLLOWING, gives=True)

    def test_its_headroom_is_counted(self) -> None:
        """It is the only device of its region, so its votes alone keep the commands coming."""
        self.attach(900_007, region=4, feeder=len(self.cluster.get("/v1/placement")["feeders"]))

        def reserve() -> tuple[int, int] | None:
            balance = self.cluster.get("/v1/regions/4")["class_balance"]
            return balance and (balance["battery"]["reserve_up_w"], balance["battery"]["reserve_down_w"])

        wait_for("its reserve", lambda: reserve() == (3_000, 3_000))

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
        device = self.attach(900_003, region=2)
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

    def test_it_finds_its_new_seat_without_coordinators(self) -> None:
        device = self.attach(900_020, region=0)
        coordinators = [node["pid"] for node in self.cluster.status()["nodes"] if node["role"] == "coordinator"]
        device.process.send_signal(signal.SIGSTOP)
        self.cluster.enrol([device.id], feeder=1, region=1, action="move")
        time.sleep(4)  # The move takes effect, and every node fetches its tables.
        since = len(device.events())
        try:
            for pid in coordinators:
                os.kill(pid, signal.SIGSTOP)
            device.process.send_signal(signal.SIGCONT)
            wait_for("its new seat", lambda: device.events("seated", since, feeder=1))
            since = len(device.events())
            wait_for("an ack there", lambda: device.events("acked", since, verdict="saved"))
        finally:
            for pid in coordinators:
                os.kill(pid, signal.SIGCONT)
        wait_for("a fresh command", lambda: device.events("applied", since))

    def test_it_takes_its_new_seat_when_it_is_enrolled_again(self) -> None:
        device = self.attach(900_005, region=1)
        since = len(device.events())
        self.cluster.enrol([device.id], feeder=1, region=1, action="revoke")
        wait_for("a refusal", lambda: device.events("acked", since, verdict="not_enrolled"))
        since = len(device.events())
        self.cluster.enrol([device.id], feeder=1, region=1, action="reinstate")
        wait_for("its new seat", lambda: device.events("seated", since))
        since = len(device.events())
        wait_for("an ack there", lambda: device.events("acked", since, verdict="saved"))
