"""The open files of `export --final`, and the energy of each device."""

import json
import random
import subprocess
import time

import duckdb

from ..operating import Operator
from .choice import victim

HOUR_MS = 3_600_000
ENERGY = "epoch_ms(start), feeder, device, drawn_wh, fed_in_wh, covered_s, following_s, gap_s, gap_cause"


def fill_lake(o: Operator) -> None:
    """Kill `export --final` again and again while gateways and aggregators die, and then let it finish"""
    lake, (start, end), rng = o.c.folder / "lake", o.stretches[0], random.Random(1)
    start, end = start // HOUR_MS * HOUR_MS, -(-end // HOUR_MS) * HOUR_MS
    words = "export", "--final", f"--from={start}", f"--to={end}", f"--out={lake}"

    def interrupted() -> None:
        with (o.c.folder / "lake.log").open("a") as log:
            command = [str(o.c.binary), *words, f"--dir={o.c.dir}"]
            process = subprocess.Popen(command, stdout=log, stderr=log, env=o.c.environment())
        time.sleep(rng.uniform(0, 2.5))
        process.kill()
        o.c.fact("lake", process.wait() != 1, f"a run that was to be killed exited with {process.returncode}")

    def manifests() -> list[bool]:
        return [json.loads(file.read_text())["whole"] for file in lake.glob("manifests/*.json")]

    def is_complete() -> bool:
        o.c.cli(*words)
        return len(manifests()) == (end - start) // HOUR_MS

    with o.meanwhile(interrupted, 0.1):
        for role in ("gateway", "aggregator") * 2:
            o.during(3, o.kill(victim(o, role), disk="empty"))
            o.settle()
    o.c.wait("every hour has a manifest", is_complete)
    o.c.fact("lake", all(manifests()), f"nothing is lost, and `whole` in the manifests is {manifests()}")
    o.c.cli("export", "energy", f"--from={start}", f"--to={end}", f"--out={o.c.folder}/energy.parquet")
    for source, files in ("lake", "lake/energy/*/*.parquet"), ("export", "energy.parquet"):
        query = f"select '{source}', {ENERGY} from '{o.c.folder / files}' where region != 3"
        o.record["energies"] += duckdb.connect().execute(query).fetchall()
