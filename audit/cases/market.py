"""A fleet that sells products, by the quarter of an hour."""

import csv
import json
import time
from collections.abc import Sequence
from datetime import UTC, datetime

from device import save
from harness import Appliance, Cluster, Deployment, Fleet, Json, wait_for
from harness.api import now_ms
from harness.tools import Done, Row, attempt

from .case import Stage, need

QUARTER = 900


def trading(
    stage: Stage,
    sizes: Sequence[int] = (40,),
    regions: int = 1,
    appliances: Sequence[Appliance] = (),
    second: int | None = None,
    site_rtt_ms: int = 0,
    running: int | None = None,
) -> tuple[Deployment, Fleet]:
    """Batteries of 3 kW, after any `appliances`. Cluster time starts at that `second` of a quarter of an hour."""
    is_drill = second is not None or site_rtt_ms > 0
    cluster = Deployment.init(stage.binary, stage.folder, list(sizes), regions, is_drill)
    step_us = 0 if second is None else -round((time.time() - second) % QUARTER * 1e6)
    for name, node in cluster.nodes.items() if is_drill else ():
        far = [{"node": other} for other, it in cluster.nodes.items() if it["site"] != node["site"]]
        (folder := cluster.home(name) / "drill").mkdir(exist_ok=True)
        save(folder / "faults.json", json.dumps({"wall_step_us": step_us, "far": far, "trip_us": 500 * site_rtt_ms}))
    cluster.start()
    cluster.order("default-limit", "--w-per-device", "10000")
    fleet = stage.start(cluster, running or sum(sizes), appliances)
    wait_for("the reserve", lambda: (region(cluster)["reserve_up_w"] or 0) > 2900 * sum(sizes) / regions)
    return cluster, fleet


def region(cluster: Cluster) -> Json:
    found: Json = cluster.get("/v1/regions")["regions"][0]
    return found | dict(found.get("window", {}))


def whole_region(cluster: Cluster) -> Json:
    """Region 0 at a moment when every device's headroom is counted, which it isn't just after a stall."""
    return wait_for("all headroom", lambda: (it := region(cluster))["headroom_coverage"] == 1 and it or None)


def now_s(cluster: Cluster) -> float:
    return now_ms(cluster) / 1000


def utc(second: float) -> str:
    return datetime.fromtimestamp(second, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def order(cluster: Cluster, *words: object) -> None:
    """Gives it once."""
    code, said = attempt(cluster, *words)
    need(code == 0, f"{words}: {said}")


def load(cluster: Cluster, lines: list[str], *options: str) -> Done:
    (file := cluster.folder / "sold.csv").write_text("\n".join(lines) + "\n")
    return attempt(cluster, "schedule", "load", file, *options)


def sell(cluster: Cluster, product: str, mw: float, terms: str = ",", quarters: int = 8, must: bool = True) -> Done:
    """In region 0, from this quarter on."""
    first = now_s(cluster) // QUARTER * QUARTER
    row = f"0,{product},{utc(first)},{utc(first + quarters * QUARTER)},{mw},{terms}"
    done = load(cluster, ["region,product,from,until,mw,trigger_hz,hold_s", row])
    need(done.code == 0 or not must, done.said)
    return done


def shown(cluster: Cluster) -> list[Row]:
    return list(csv.DictReader(cluster.cli("schedule", "show").splitlines()))


def settlement(cluster: Cluster, *times: str) -> list[Row]:
    order(cluster, "export", "products", *times, "--out", file := cluster.folder / f"{time.monotonic_ns()}.csv")
    return list(csv.DictReader(file.open()))
