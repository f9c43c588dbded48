"""A file that `enrol` has sent is held up on its way. It must not undo a later, confirmed enrolment.

The held file reinstates device 0 and moves device 1. Its sender then gives both changes by another way, thinks better
of them, revokes device 0 and moves device 1 on. In the control the file is not held.
"""

import contextlib
import os
import select
import socket
import threading
import time

from harness import wait_for
from harness.tools import launch, outcome

from ..case import Stage, Wrong, case, need, verdict


def hold_posts(listener: socket.socket, api: str, held: threading.Event, released: threading.Event) -> None:
    """A proxy that passes everything on, unchanged and in order."""
    host, _, port = api.removeprefix("http://").partition(":")

    def carry(near: socket.socket) -> None:
        with near, socket.create_connection((host, int(port))) as far, contextlib.suppress(OSError):
            while data := (source := select.select([near, far], [], [])[0][0]).recv(65536):
                if data.startswith(b"POST"):
                    held.set()
                    released.wait()
                (far if source is near else near).sendall(data)

    while True:
        threading.Thread(target=carry, args=listener.accept()[:1], daemon=True).start()


@case
def held_enrolment_undoes_revocation(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([10, 10, 10])
    cluster.enrol_rows(["0,,,revoke"])
    rows, held, released = ["0,0,,reinstate", "1,1,,move"], threading.Event(), threading.Event()
    proxy = socket.create_server(("127.0.0.1", 8080)), cluster.api, held, released
    threading.Thread(target=hold_posts, args=proxy, daemon=True).start()
    line = cluster.binary, "enrol", cluster.enrolment(rows), "--api", "http://127.0.0.1:8080"
    older = launch(*line, env=os.environ | {"NORDLICHT_TOKEN": cluster.token})
    need(held.wait(30), "the file was not sent")
    if stage.control:
        released.set()
        older.wait()
    cluster.enrol_rows(rows)
    cluster.enrol_rows(["0,,,revoke", "1,2,,move"])
    wait_for("the revocation", lambda: cluster.get("/v1/devices/0")["state"] == "revoked")
    released.set()
    done = outcome(older)
    time.sleep(4)
    fleet.switch_on([0])
    time.sleep(4)
    state, feeder = cluster.get("/v1/devices/0")["state"], cluster.get("/v1/devices/1")["feeder"]
    return verdict(
        (state, feeder) == ("revoked", 2),
        f"the revoked device is {state}, and the one moved to feeder 2 is on {feeder}; the older `enrol`: {done}",
    )
