"""Releases and certificates are replaced while the cluster runs."""

import contextlib
import os
import socket
import ssl
import subprocess
import time
from pathlib import Path
from signal import SIGHUP, SIGTERM

from harness import Deployment, Fleet, wait_for

from .case import ROOT, Stage, Wrong, case, long_case, timed_case

DATA = "machines/*/var/lib/nordlicht/*"


@timed_case
def roll_dents_the_reserve(stage: Stage) -> Wrong | None:
    return roll_under_a_dispatch(stage, watches_power=True)


@long_case
def roll_keeps_acked_readings(stage: Stage) -> Wrong | None:
    """The part of `roll_dents_the_reserve` that no stall of the machine can excuse."""
    return roll_under_a_dispatch(stage, watches_power=False)


def roll_under_a_dispatch(stage: Stage, watches_power: bool) -> Wrong | None:
    """With the path of another binary in `NORDLICHT_BEFORE`, it installs that, and rolls forward, back and forward.

    If the stored format has changed, there is no way back, and that binary must refuse every folder instead.
    """
    cluster = Deployment.init(stage.binary, stage.folder, [10] * 4, regions=2)
    file = stage.folder / "cluster.toml"
    file.write_text('data_root = "/var/lib/nordlicht"\n' + file.read_text())
    cluster.cli("init", str(file))

    def machines(action: str, binary: Path) -> subprocess.Popen[str]:
        (link := stage.folder / "nordlicht").unlink(missing_ok=True)
        link.symlink_to(binary)
        path = f"{stage.folder}:{Path(__file__).with_name('machines')}:{os.environ['PATH']}"
        settings = os.environ | {"PATH": path, "MACHINES": str(stage.folder / "machines")}
        command = [ROOT / "deploy/machines", action, cluster.dir]
        with (stage.folder / "machines.log").open("a") as log:
            return subprocess.Popen(list(map(str, command)), env=settings, stdout=log, stderr=log, text=True)

    before = Path(os.environ.get("NORDLICHT_BEFORE", stage.binary))
    assert machines("install", before).wait() == 0
    cluster.cli("status", "--wait", "90")  # Regions without a running device hold no restart up.
    fleet = Fleet(cluster)
    fleet.switch_on(range(40))
    fleet.wait_until_steady()
    cluster.order("dispatch", "0", "--mw", "0.02", "--for-s", "600")
    wait_for("the dispatch", lambda: abs(fleet.given_w() - 20_000) < 1000)

    def formats() -> set[str]:
        return {it.name for it in stage.folder.glob(f"{DATA}/owner.format-*")}

    first = formats()
    for binary in [stage.binary] if before == stage.binary else [stage.binary, before, stage.binary]:
        if formats() != first:
            break
        pids, rolling = {node["pid"] for node in cluster.status()["nodes"]}, machines("roll", binary)
        while rolling.poll() is None:
            if watches_power and (None in fleet.orders() or abs(fleet.given_w() - 20_000) > 1000):
                last = (stage.folder / "machines.log").read_text()[-300:]
                return Wrong(f"{fleet.orders().count(None)} devices revert, and {fleet.given_w()} W are given: {last}")
            time.sleep(0.01)
        assert rolling.returncode == 0 and pids.isdisjoint(node["pid"] for node in cluster.status()["nodes"])

    for id, acked in {id: set(times) for id, times in fleet.saved.items()}.items():
        rows = cluster.pages(f"/v1/devices/{id}/readings?", "readings", min(acked), max(acked) + 1)
        if lost := acked - {row["time"] for row in rows}:
            return Wrong(f"{len(lost)} acked readings of device {id} are gone")
    return None if formats() == first else takes_a_later_folder(before, stage.folder)


def takes_a_later_folder(binary: Path, folder: Path) -> Wrong | None:
    units = list(folder.glob("machines/*/run/*"))
    for unit in units:
        os.kill(int((unit / "pid").read_text()), SIGTERM)
        subprocess.run(["flock", unit / "lock", "true"], check=True)

    def files() -> dict[Path, bytes]:
        return {it: it.read_bytes() for it in folder.glob(f"{DATA}/*")}

    before = files()
    for unit in units:
        role = unit.name.removeprefix("nordlicht-").partition("@")[0]
        command = ["timeout", "10", str(binary), role, "--config", str(unit / "node.toml")]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode != 2 or "format" not in done.stderr or files() != before:
            return Wrong(f"the earlier release doesn't refuse the folder of {unit.name} unchanged: {done.stderr}")
    return None


@case
def renewed_certificate_needs_restart(stage: Stage) -> Wrong | None:
    """Clients that call a name get the operator's certificate, and the subcommands still reach the address."""
    subprocess.run(["ip", "address", "add", "10.9.0.1/32", "dev", "lo"], check=True)
    cluster = Deployment.init(stage.binary, stage.folder, [1])
    file, pem, port = stage.folder / "cluster.toml", cluster.dir / "own.pem", cluster.port("aggregator:0")
    moved = file.read_text().replace(cluster.nodes["aggregator:0"]["public"], f"10.9.0.1:{port}")
    file.write_text('api_certificate = "own.pem"\n' + moved)

    def renew() -> str:
        make = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=api -addext subjectAltName=DNS:api.test -keyout -"
        pem.write_bytes(subprocess.run(make.split(), check=True, capture_output=True).stdout)
        return cluster.cli("init", str(file))

    def is_healthy(name: str, authority: Path) -> bool:
        trust = ssl.create_default_context(cafile=authority)
        with trust.wrap_socket(socket.create_connection(("10.9.0.1", port)), server_hostname=name) as stream:
            stream.sendall(b"GET /healthz HTTP/1.1\r\nHost: api\r\n\r\n")
            return stream.recv(100).startswith(b"HTTP/1.1 200")

    renew()
    cluster.start()
    wait_for("the first certificate", lambda: is_healthy("api.test", pem))
    if renew().count("send it SIGHUP") != 2:
        return Wrong("`init` doesn't say that the aggregators must reload")
    cluster.running["aggregator:0"].send_signal(SIGHUP)
    wait_for("the second certificate", lambda: is_healthy("api.test", pem))
    wait_for("the cluster's own certificate", lambda: is_healthy("10.9.0.1", cluster.dir / "api-ca.pem"))
    return Wrong(f"{cluster.crashed()} ended") if cluster.crashed() else None


@case
def other_release_refused_unexplained(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [1])
    cluster.start_nodes("relay:0")
    host, _, port = cluster.nodes["relay:0"]["peer"].rpartition(":")
    caller = ssl.create_default_context()
    caller.set_alpn_protocols(["nordlicht/1"])
    with contextlib.suppress(ssl.SSLError):
        caller.wrap_socket(
            wait_for("the relay", lambda: socket.create_connection((host, int(port)))), server_hostname="a"
        )
    log = stage.folder / "relay-0.log"
    refusal = wait_for("the refusal", lambda: log.read_text().partition("refused a caller")[2])
    return None if "doesn't speak link version" in refusal else Wrong(f"it says only{refusal}")
