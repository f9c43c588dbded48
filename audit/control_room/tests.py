"""The station, against an independent client."""

import signal
import socket
import ssl
import subprocess
from datetime import UTC, datetime, timedelta

import c104

from harness import wait_for

from .certificates import Identity
from .master import CONFIRMED, TERMINATED, Master
from .room import PORT, Room

TESTFR_ACT, TESTFR_CON = bytes([0x68, 4, 0x43, 0, 0, 0]), 0x83
STARTDT_ACT, STARTDT_CON = bytes.fromhex("680407000000"), bytes.fromhex("68040b000000")


class Station(Room):
    def order(self, master: Master, name: str, value: float | bool, region: int = 0) -> None:
        """A crowded machine may make the cluster refuse one."""
        wait_for(f"{name} to be confirmed", lambda: master.command(name, value, region))

    def wait_for_power(self, watts: float) -> None:
        wait_for(f"the devices to give {watts} W", lambda: abs(self.fleet.given_w() - watts) <= abs(watts) * 0.05)

    def test_values_are_the_fleets_and_lose_their_quality_with_it(self) -> None:
        self.serve()
        master = self.connect()
        for name, value in {"power_mw": -0.01, "reserve_up_mw": 0.06, "coverage_percent": 100, "armed": 1}.items():
            master.wait_for(name, value, 3e-4, region=1)
        self.assertEqual(master.interrogate(), [CONFIRMED, TERMINATED])
        self.assertEqual(master.test_link(), [CONFIRMED])

        self.fleet.switch_off(range(5))
        master.wait_for("coverage_percent", 75)
        master.wait_for_quality("power_mw", c104.Quality.NonTopical)
        master.wait_for("partial", 1)
        master.wait_for("power_mw", -0.01, 3e-4, region=1)
        self.fleet.switch_on(range(5))
        master.wait_for("power_mw", -0.01, 3e-4)

        aggregators = self.cluster.named("aggregator")
        self.cluster.end_nodes(signal.SIGKILL, *aggregators)
        for name in ("frequency_hz", "coverage_percent", "armed", "stopped"):
            master.wait_for_quality(name, c104.Quality.Invalid)
        self.assertFalse(master.command("arm", False))
        self.cluster.start_nodes(*aggregators)
        master.wait_for("armed", 1)
        master.wait_for("frequency_hz", 50, 0.001)

    def test_setpoints_arming_and_the_stop_move_the_devices(self) -> None:
        self.serve("--hold-s", "600")
        master = self.connect()
        master.wait_for("reserve_down_mw", 0.06, 1e-6)
        master.point("setpoint_mw").command_mode = c104.CommandMode.DIRECT
        self.assertFalse(master.command("setpoint_mw", 0.03))
        master.point("setpoint_mw").command_mode = c104.CommandMode.SELECT_AND_EXECUTE
        self.order(master, "setpoint_mw", 0.03)
        self.wait_for_power(30_000)
        master.wait_for("delivered_mw", 0.03, 0.0015)
        master.wait_for("dispatch_mw", 0.03, 1e-6)

        self.order(master, "setpoint_mw", -5.0)
        master.wait_for("clamped", 1)
        self.wait_for_power(-59_000)

        for name, off, flag in (("stop", True, "stopped"), ("arm", False, "armed")):
            self.order(master, name, off)
            master.wait_for(flag, off)
            self.wait_for_power(0)
            master.wait_for("controlled", 0)
            self.order(master, name, not off)
            master.wait_for("controlled", 1)
            self.wait_for_power(-59_000)

        self.order(master, "arm", False)
        self.assertFalse(master.command("setpoint_mw", 0.01))
        self.order(master, "arm", True)
        master.wait_for("controlled", 1)
        master.wait_for("dispatch_mw", 0)
        self.wait_for_power(0)

    def test_a_stream_of_setpoints_on_an_edited_list_lapses_when_it_ends(self) -> None:
        edited = "ioa,type,region,name\n7,M_ME_NC_1,0,frequency_hz\n8,C_SE_TC_1,0,setpoint_mw\n"
        (file := self.cluster.folder / "points.csv").write_text(edited.replace(",", ";"), "utf-16")
        self.serve("--point-list", str(file), "--direct-setpoints", "--hold-s", "4")
        master = self.connect(edited)
        master.point("setpoint_mw").command_mode = c104.CommandMode.DIRECT
        wait_for("the power", lambda: master.command("setpoint_mw", 0.02) and abs(self.fleet.given_w() - 2e4) < 1e3)
        self.wait_for_power(0)

    def test_a_second_link_takes_over_and_the_first_again(self) -> None:
        self.serve()
        first = self.connect()
        second = self.connect()
        self.fleet.switch_off([39])
        second.wait_for("coverage_percent", 95, region=1)
        self.assertNotEqual(first.good("coverage_percent", 1), 95)
        self.assertTrue(first.link.mute())
        wait_for("STOPDT", lambda: first.link.is_muted)
        self.assertTrue(first.link.unmute())
        first.wait_for("coverage_percent", 95, region=1)
        self.fleet.switch_on([39])
        first.wait_for("coverage_percent", 100, region=1)

    def test_tls_admits_only_the_control_rooms_certificates(self) -> None:
        folder = self.cluster.folder
        ours, other = Identity(folder, "ours"), Identity(folder, "other")
        station, room, stranger = (Identity(folder, *it) for it in (("station", ours), ("room", ours), ("x", other)))
        self.serve("--tls-cert", station.certificate, "--tls-key", station.key, "--tls-client-ca", ours.certificate)

        def answer(caller: Identity | None) -> bytes:
            context = ssl.create_default_context(cafile=ours.certificate)
            context.check_hostname = False
            if caller:
                context.load_cert_chain(caller.certificate, caller.key)
            try:
                with context.wrap_socket(socket.create_connection(("127.0.0.1", PORT), 30)) as link:
                    link.sendall(STARTDT_ACT)
                    return link.recv(len(STARTDT_CON))
            except (ssl.SSLError, ConnectionError):
                return b""

        self.assertEqual([answer(it) for it in (room, stranger, None)], [STARTDT_CON, b"", b""])
        tls = c104.TransportSecurity(validate=True, only_known=False)
        tls.set_certificate(room.certificate, room.key)
        tls.set_ca_certificate(ours.certificate)
        self.connect(tls=tls).wait_for("power_mw", -0.01, 3e-4, region=1)

    def test_a_control_room_with_wide_windows_on_local_time(self) -> None:
        """It acknowledges every 30 frames, or after minutes. With the standard's k, the station would stop at 12."""
        points = "ioa,type,region,name\n101,M_ME_TF_1,0,frequency_hz\n151,C_SC_TA_1,0,arm\n"
        (file := self.cluster.folder / "local.csv").write_text(points)
        self.serve("--point-list", str(file), "--k", "40", "--t1", "250", "--zone", "Etc/GMT-3")
        master = Master(PORT, points)
        self.addCleanup(master.client.stop)
        parameters = master.link.protocol_parameters
        parameters.send_window_size, parameters.receive_window_size = 40, 30
        parameters.message_timeout, parameters.confirm_interval, parameters.keep_alive_interval = 250, 240, 255
        master.start_link()
        master.wait_for("frequency_hz", 50, 0.001)
        # c104 reads and writes every time tag as UTC.
        ahead, tag = timedelta(hours=3), master.point("frequency_hz").recorded_at
        assert tag
        self.assertAlmostEqual(tag.timestamp(), (datetime.now(UTC) + ahead).timestamp(), delta=600)
        for shift, is_confirmed in ((timedelta(), False), (ahead, True)):
            master.point("arm").info = c104.SingleCmd(on=True, recorded_at=datetime.now(UTC) + shift)
            self.assertEqual(master.point("arm").transmit(c104.Cot.ACTIVATION), is_confirmed)
        self.assertEqual(self.unacknowledged_frames(), 40)

    def unacknowledged_frames(self) -> int:
        """How many the station sends for 50 interrogations, before it confirms a test."""
        with socket.create_connection(("127.0.0.1", PORT), 30) as link, link.makefile("rb") as frames:
            general = bytes([100, 1, 6, 0, 1, 0, 0, 0, 0, 20])
            link.sendall(STARTDT_ACT + b"".join(bytes([0x68, 14, 2 * it, 0, 0, 0]) + general for it in range(50)))
            count = 0
            while (control := frames.read(frames.read(2)[1])[0]) != TESTFR_CON:
                count += control & 1 == 0
                if count == 1 and control & 1 == 0:
                    link.sendall(TESTFR_ACT)
            return count

    def test_timers_come_from_the_options(self) -> None:
        self.serve("--t3", "1", "--t1", "2", "--t2", "1")
        # With the standard's, the test would come after 20 s, and the end 15 s later.
        with socket.create_connection(("127.0.0.1", PORT), 14) as link:
            self.assertEqual([link.recv(6), link.recv(6)], [TESTFR_ACT, b""])
        for options, cause in ((["--w", "13"], "may not exceed"), (["--t2", "15"], "less"), (["--zone", "Oz"], "Oz")):
            with self.assertRaises(subprocess.CalledProcessError) as refusal:
                self.cluster.cli("iec104", *options)
            self.assertIn(cause, refusal.exception.stderr)

    def test_it_listens_beyond_loopback_only_with_tls(self) -> None:
        with self.assertRaises(subprocess.CalledProcessError) as refusal:
            self.cluster.cli("iec104", "--listen", f"0.0.0.0:{PORT}")
        self.assertIn("--tls-cert", refusal.exception.stderr)
