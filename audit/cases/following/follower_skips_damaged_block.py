"""A follower reads hours whose 200 ms windows retention has deleted. One bit of one copy of a sealed file is flipped.

The cluster mends that within a second, while the follower's page is on its way over a line of 8 Mbit/s and 100 ms.
The follower must deliver every reading that the final minutes count. The control flips no bit.
"""

import contextlib
import json
import os
import socket
import threading
import time

from harness import Deployment, wait_for
from harness.follower import query
from harness.readings import sealed

from ..case import Stage, Wrong, case_by_name, need, verdict
from .common import MINUTE_MS, spawn, wait_until_final

SCENARIO = """seed = 5
duration_s = 1
history = { hours = 4 }
cluster = { gateways = 2, aggregators = 2, controllers = 1, relays = 2, coordinators = 1 }
fleet = { devices = 300, feeders = 1, regions = 1 }
"""
ONE_WAY_S, BYTES_PER_S = 0.05, 1e6
STRETCH_MS, TRIES = 20 * MINUTE_MS, 5


def slow_line(port: int, url: str) -> str:
    host, target = url.removeprefix("http://").split(":")
    server = socket.create_server(("127.0.0.1", port))

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(ONE_WAY_S * (len(data) < 4096) + len(data) / BYTES_PER_S)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        while True:
            ends = server.accept()[0], socket.create_connection((host, int(target)))
            for way in (ends, ends[::-1]):
                threading.Thread(target=pump, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{port}"


def flip_a_bit(cluster: Deployment, start: int) -> None:
    gateway = cluster.get(f"/v1/placement?from={start}&to={start + 1}")["feeders"][0]["read_from"][0]
    [file] = [it for it in sealed(cluster, f"gateway:{gateway}") if int(it.name.split("-")[1]) * 200 == start]
    with file.open("r+b") as opened:
        opened.seek(at := file.stat().st_size // 4)
        [byte] = opened.read(1)
        opened.seek(at)
        opened.write(bytes([byte ^ 4]))


def follow(stage: Stage, cluster: Deployment, urls: list[str], start: int) -> tuple[int, int, bool]:
    """Returns how many readings of a stretch of time the minutes count, its rows, and whether a gap is named."""
    end, out = start + STRETCH_MS, stage.folder / str(start)
    if not stage.control:
        flip_a_bit(cluster, start)
    line = (
        stage.binary,
        "export",
        "--follow",
        "--from",
        start,
        "--out",
        out,
        *(word for url in urls for word in ("--api", url)),
    )
    follower = spawn(*line, env=os.environ | {"NORDLICHT_TOKEN": cluster.token})
    wait_for("whole_until", lambda: json.loads((out / ".cursor/cursor.json").read_text())["whole_until"] >= end)
    time.sleep(0.5)
    follower.kill()
    counted = sum(it["revision"] for it in cluster.pages("/v1/regions/windows?step=1min&", "windows", start, end))
    [(rows,)] = query(f"select count(*) from '{out}/*/*.parquet' where epoch_ms(time) < {end}")
    return counted, rows, (out / "gaps.csv").exists()


@case_by_name(cores=2)
def follower_skips_damaged_block(stage: Stage) -> Wrong | None:
    cluster = Deployment.founded(stage.binary, stage.folder, SCENARIO)
    text = (cluster.dir / "cluster.toml").read_text().replace("[retention]\n", "[retention]\nwindows_age_s = 1800\n")
    (stage.folder / "cluster.toml").write_text(text)
    cluster.cli("init", str(stage.folder / "cluster.toml"))
    cluster.start()
    cluster.start_fleet()
    cluster.wait_until_healthy()
    first = (cluster.get("/v1/stock")["first"] // STRETCH_MS + 1) * STRETCH_MS
    last = first + TRIES * STRETCH_MS
    wait_until_final(cluster, first, last)
    wait_for("the deletion", lambda: not cluster.get(f"/v1/regions/windows?from={last - 1000}&to={last}")["windows"])
    urls = [slow_line(8000 + number, url) for number, url in enumerate(cluster.apis.values())]
    short = []
    for start in range(first, last, STRETCH_MS):
        cluster.wait_until_healthy()
        counted, rows, has_gap = follow(stage, cluster, urls, start)
        need(counted, "the minutes count nothing")
        short += [f"{rows} rows of {counted}"] * (rows != counted or has_gap)
    need(not cluster.status()["losses"], "the cluster has lost readings")
    return verdict(
        not short, f"{len(short)} of {TRIES} followers passed whole_until with rows missing, or a gap: {short}"
    )
