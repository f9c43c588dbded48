"""The station, against an independent client."""

import signal
import socket
import ssl
import subprocess

import c104

from harness import wait_for

from .certificates import Identity
from .master import CONFIRMED, TERMINATED, Master
from .room import PORT, Room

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

    def test_it_listens_beyond_loopback_only_with_tls(self) -> None:
        with self.assertRaises(subprocess.CalledProcessError) as refusal:
            self.cluster.cli("iec104", "--listen", f"0.0.0.0:{PORT}")
        self.assertIn("--tls-cert", refusal.exception.stderr)
