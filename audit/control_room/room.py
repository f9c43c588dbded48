"""Two regions of 20 batteries, each of which draws 500 W, and can give or take 3 kW. Power is judged at the devices."""

import os
import socket
import subprocess
import tempfile
import unittest
from pathlib import Path

import c104

from harness import Appliance, Deployment, Fleet, wait_for

from .master import Master

DEVICES, PORT = range(40), 2404


class Room(unittest.TestCase):
    cluster: Deployment
    fleet: Fleet

    @classmethod
    def setUpClass(cls) -> None:
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.cluster = Deployment.init(Path(os.environ["NORDLICHT"]), folder, [20, 20], regions=2)
        cls.addClassCleanup(cls.cluster.stop)
        cls.cluster.start()
        cls.cluster.order("default-limit", "--w-per-device", "10000")
        cls.fleet = Fleet(cls.cluster)
        cls.fleet.appliances.update({id: Appliance(baseline_w=500) for id in DEVICES})
        cls.fleet.switch_on(DEVICES)
        cls.fleet.wait_until_steady()

    def serve(self, *options: str) -> None:
        command = [str(self.cluster.binary), "iec104", "--dir", str(self.cluster.dir), *options]
        process = subprocess.Popen(command, env=os.environ | {"NORDLICHT_LOG": "error"})
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        wait_for("the station", lambda: socket.create_connection(("127.0.0.1", PORT))).close()

    def connect(self, point_list: str | None = None, tls: c104.TransportSecurity | None = None) -> Master:
        master = Master(PORT, point_list or self.cluster.cli("iec104", "--points"), tls)
        self.addCleanup(master.client.stop)
        master.start_link()
        master.wait_for("frequency_hz", 50, 0.001)
        return master
