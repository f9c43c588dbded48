"""A control room's day, as in docs/operate/products.md. Each region has 20 batteries of 3 kW and 10 kWh."""

import csv
import http.client
import re
import signal
import subprocess
import threading
import time
from datetime import UTC, datetime, timedelta

import c104

from harness import Trace, wait_for

from .master import Master
from .room import Room

SOLD = ["FCR-N;0,010", "FCR-D up;0,016", "FCR-D down;0,008", "FFR;0,012;49,6;12", "aFRR up;0,009", "aFRR down;0,006"]


class Day(Room):
    setpoint_mw = 0.0

    def load(self, region: int, hours: range, *rows: str) -> str:
        hour = datetime.now(UTC).replace(minute=0)
        # Iceland's clocks never change, so the file is the same on every day of the year.
        start, end = (f"{hour + timedelta(hours=it):%d.%m.%Y %H:%M}" for it in (hours.start, hours.stop))
        lines = ["Region;From;Until;Product;MW;Trigger Hz;Hold s", *(f"{region};{start};{end};{it}" for it in rows)]
        (file := self.cluster.folder / "sold.csv").write_text("\r\n".join(lines), "utf-8-sig")
        return self.cluster.cli("schedule", "load", str(file), "--zone", "Atlantic/Reykjavik")

    def set_grid(self, hertz: float) -> None:
        with self.fleet.lock:
            for appliance in self.fleet.appliances.values():
                appliance.true_mhz = round(hertz * 1000)

    def expect_kw(self, kilowatts: float, region: int = 0) -> None:
        def is_given() -> bool:
            trace = Trace(lambda: self.fleet.given_w(region) / 1000, 0.5)
            return trace.seconds_with(lambda it: abs(it - kilowatts) > 0.6) == 0

        wait_for(f"region {region} to give {kilowatts} kW", is_given)

    def holder(self) -> str | None:
        index = self.cluster.status()["regions"][0]["controller"]
        return None if index is None else f"controller:{index}"

    def stream(self, master: Master, silence: threading.Event) -> None:
        master.point("setpoint_mw").command_mode = c104.CommandMode.DIRECT
        while not silence.wait(0.5):
            master.command("setpoint_mw", self.setpoint_mw)

    def test_products_and_a_stream_run_together_through_a_takeover(self) -> None:
        self.serve("--direct-setpoints", "--hold-s", "5")
        master = self.connect()
        for region in (0, 1):
            master.wait_for("reserve_up_mw", 0.06, 1e-6, region)
        self.plan(master)

        silence = threading.Event()
        self.addCleanup(silence.set)
        self.setpoint_mw = 0.004
        threading.Thread(target=self.stream, args=(master, silence), daemon=True).start()
        for hertz, kilowatts in ((49.95, 4 + 5), (50.3, 4 - 10 - 4), (49.7, 4 + 10 + 8)):
            self.set_grid(hertz)
            self.expect_kw(kilowatts)
        self.expect_kw(60, region=1)
        self.setpoint_mw = 0.5
        self.expect_kw(9 + 10 + 8)
        master.wait_for("clamped", 1)
        master.wait_for("dispatch_mw", 0.009, 1e-6)
        master.wait_for("schedule_missed", 0)

        # FFR fires, and the holder dies after the frequency is back, so its successor never acts on the dip itself.
        holder = wait_for("the holder", self.holder)
        self.set_grid(49.4)
        wait_for("FFR", lambda: self.fleet.given_w() > 46_000)
        self.set_grid(50)
        wait_for("the recovery", lambda: self.fleet.given_w() < 22_000)
        self.cluster.end_nodes(signal.SIGKILL, holder)
        self.setpoint_mw = -0.003
        self.expect_kw(-3 + 12)
        self.expect_kw(-3)

        self.set_grid(49.7)
        self.expect_kw(-3 + 10 + 8)
        self.cluster.order("emergency-stop")
        self.expect_kw(0)
        master.wait_for("schedule_missed", 1)
        self.cluster.order("resume")
        self.expect_kw(-3 + 10 + 8)
        silence.set()
        self.expect_kw(10 + 8)
        audit = wait_for("the audit log", lambda: self.cluster.cli("audit"))
        # Only the first after another order. A setpoint that comes during the stop ends the one before it.
        streams = [part.count("stream") for part in re.split(": emergency stop|: resume", audit)]
        self.assertIn(streams, ([1, 0, 1], [1, 1, 1]), audit)
        self.cluster.order("schedule", "clear", "0")
        self.expect_kw(60)

        out = self.cluster.folder / "products.csv"
        self.cluster.cli("export", "products", "--from", "-10m", "--to", "-1s", "--out", str(out), "--allow-missing")
        rows = list(csv.DictReader(out.read_text().splitlines()))
        self.assertEqual({float(row["committed_mw"]) for row in rows if row["product"] == "fcr_n"}, {0.01})
        self.assertGreater(sum(float(row["asked_up_mwh"]) for row in rows if row["product"] == "ffr"), 0.012 * 5 / 3600)
        page = out.with_suffix(".html")
        self.cluster.cli("report", "--products", "--from", "-10m", "--out", str(page), "--allow-missing")
        self.assertRegex(page.read_text(), r"<td>0<td>fcr_n<td>[0-9.]+<td>0\.0100<td>")

    def test_setpoints_that_were_held_up_replace_no_newer_one(self) -> None:
        self.set_grid(50)
        late, body = http.client.HTTPConnection(self.cluster.api.removeprefix("http://")), b'{"mw": 0.02}'
        self.addCleanup(late.close)
        headers = {"Authorization": f"Bearer {self.cluster.token}", "Content-Length": str(len(body))}
        late.request("POST", "/v1/regions/1/stream", body, headers)
        undated = late.getresponse()
        self.assertEqual(undated.status, 428, undated.read())
        headers["Given-At"] = undated.headers["Cluster-Time"]
        late.request("POST", "/v1/regions/1/stream", headers=headers | {"Expect": "100-continue"})
        assert late.sock
        self.assertIn(b"100 Continue", late.sock.recv(100))
        time.sleep(0.5)
        self.cluster.order("stream", "1", "--mw=-0.01")
        late.send(body)
        self.assertEqual(late.getresponse().status, 412)
        self.expect_kw(-10, region=1)

    def plan(self, master: Master) -> None:
        with self.assertRaises(subprocess.CalledProcessError) as refusal:
            self.load(0, range(2), SOLD[0], "FCR-D;0,016")
        self.assertIn("line 3: the product", refusal.exception.stderr)
        with self.assertRaises(subprocess.CalledProcessError) as refusal:
            self.load(0, range(2), "FCR-N;10")
        self.assertIn("--force", refusal.exception.stderr)
        self.assertEqual(self.cluster.get("/v1/schedule")["commitments"], [])

        wait_for("the schedule", lambda: "covers every commitment" in self.load(0, range(2), *SOLD))
        short = "Region 1: SHORT by 0.01 MW up"
        wait_for("tomorrow's shortfall", lambda: short in self.load(1, range(24, 26), "aFRR up;0,07"))
        wait_for("the same in the status", lambda: short in self.cluster.cli("status"))
        metric = b'nordlicht_region_schedule_short{region="1"} 1'
        wait_for("the same in the metrics", lambda: metric in self.cluster.open("/metrics").read())
        with self.assertRaises(subprocess.CalledProcessError) as refusal:
            self.cluster.cli("dispatch", "0", "--mw", "0.02", "--for-s", "60")
        self.assertIn("has committed", refusal.exception.stderr)

        stored_wh = 20 * self.fleet.appliances[0].energy_wh()[0]
        master.wait_for("energy_up_mwh", stored_wh / 1e6, 1e-4)
        master.wait_for("endurance_up_min", 60 * stored_wh / 35_000, 0.2)
        all_day = ("dispatch", "0", "--mw", "-0.02", "--for-s", "86400")
        self.assertIn("RUNS OUT", self.cluster.cli(*all_day))
