"""A control room must reach the IEC 104 station while callers without a certificate hold silent connections to it.

Another address keeps 1,000 of those open, and replaces any that the station closes. The control has none.
"""

import resource
import select
import socket
import ssl
import subprocess
import threading
import time
from pathlib import Path

from harness import wait_for
from harness.station import START_DATA

from ..case import Stage, Wrong, timed_case, verdict

STATION, IDLE, PATIENCE_S = ("127.0.0.1", 19998), 1000, 5
DATA_STARTED = b"\x0b"


def certify(folder: Path) -> None:
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
    leaf = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
    for name, more in ("ca", ""), ("station", leaf), ("room", leaf):
        line = f"{new} -subj /CN={name} -keyout {name}.key -out {name}.pem {more}"
        subprocess.run(line.split(), cwd=folder, check=True, capture_output=True)


def starts_data(folder: Path) -> bool:
    context = ssl.create_default_context(cafile=folder / "ca.pem")
    context.load_cert_chain(folder / "room.pem", folder / "room.key")
    try:
        with context.wrap_socket(socket.create_connection(STATION, PATIENCE_S), server_hostname=STATION[0]) as link:
            link.sendall(START_DATA)
            return link.recv(6)[2:3] == DATA_STARTED
    except OSError:
        return False


def hold(are_open: threading.Event) -> None:
    links: dict[int, socket.socket] = {}
    poll = select.poll()
    while True:
        while len(links) < IDLE:
            link = socket.socket()
            link.bind(("127.0.0.2", 0))
            link.setblocking(False)
            link.connect_ex(STATION)
            links[link.fileno()] = link
            poll.register(link, select.POLLIN)
        are_open.set()
        for number, _ in poll.poll():
            poll.unregister(number)
            links.pop(number).close()
        time.sleep(0.5)


@timed_case
def idle_callers_lock_out_control_room(stage: Stage) -> Wrong | None:
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster, _ = stage.started([20])
    certify(stage.folder)
    tls = ["--tls-cert", "station.pem", "--tls-key", "station.key", "--tls-client-ca", "ca.pem"]
    listen = f"{STATION[0]}:{STATION[1]}"
    subprocess.Popen([stage.binary, "iec104", "--dir", cluster.dir, "--listen", listen, *tls], cwd=stage.folder)
    wait_for("the station", lambda: starts_data(stage.folder))
    if not stage.control:
        threading.Thread(target=hold, args=[are_open := threading.Event()], daemon=True).start()
        are_open.wait()
    started = sum(starts_data(stage.folder) for _ in range(2))
    return verdict(started == 2, f"{started} of 2 calls of the control room were answered within {PATIENCE_S} s")
