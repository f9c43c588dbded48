"""One site of three is cut off from the others for 25 s. Its relays then get their maps 300 ms late for a while.

No device may fall to its default when those get their feeders back. Not every drill shows it, so up to three are
played, at 90 s each. The control plays one without the cut.
"""

import csv
import gzip
import re

from ..case import Stage, Wrong, case_by_name, verdict

SCENARIO = """
duration_s = 70
cluster = { gateways = 3, aggregators = 3, controllers = 3, relays = 9, coordinators = 3, sites = 3, site_rtt_ms = 6 }
fleet = { devices = 36_000, feeders = 900, regions = 3 }
"""
CUT = '{ at = 10.0, until = 35.0, do = "cut", node = "site:1", from = ["site:0", "site:2"] }'
LAG = '{ at = 35.0, until = 50.0, do = "cut", node = "relay:%d", from = ["coordinator"], delay_ms = 300 }'


@case_by_name(cores=6)
def split_reverts_devices(stage: Stage) -> Wrong | None:
    faults = ", ".join([CUT] * (not stage.control) + [LAG % relay for relay in (1, 4, 7)])
    for seed in range(1, 2 if stage.control else 4):
        record = stage.drill(f"seed = {seed}{SCENARIO}fault = [{faults}]") / "record"
        zero_us = int(re.findall(r'"zero_us": *(\d+)', (record / "run.json").read_text())[0])
        rows = [
            row
            for it in record.glob("devices/*/reversions.csv.gz")
            for row in csv.DictReader(gzip.decompress(it.read_bytes()).decode().splitlines())
        ]
        falls = [((int(it["at_us"]) - zero_us) / 1e6, int(it["devices"])) for it in rows if it["owed"] == "true"]
        if falls := sorted(it for it in falls if 35 < it[0] < 70):
            when = f"{falls[0][0] - 35:.0f} to {falls[-1][0] - 35:.0f} s after the cut had healed"
            return verdict(
                False, f"in drill {seed}, {sum(it[1] for it in falls)} devices fell to their default, {when}"
            )
    return verdict(True, "no device fell to its default")
