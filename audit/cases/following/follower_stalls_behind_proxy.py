"""A follower of the brief's 2,400 feeders reaches the API through a proxy with nginx's default limit. It must deliver.

The control has 1,200 feeders. `export readings` takes the same way in both.
"""

import os
import threading
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import Deployment, within
from harness.follower import acked_until, compare
from harness.tools import run

from ..case import Stage, Wrong, case_by_name, need, verdict
from .common import FEWEST_NODES, spawn, start

MOST_LINE_BYTES = 8192


def proxy_to(url: str) -> str:
    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if len(self.requestline) + 2 > MOST_LINE_BYTES:
                self.send_error(414)
                return
            (link := HTTPConnection(url.removeprefix("http://"))).request("GET", self.path, headers=dict(self.headers))
            reply = link.getresponse()
            self.send_response_only(reply.status)
            for name, value in reply.getheaders():
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(reply.read())

    server = ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


@case_by_name(cores=2)
def follower_stalls_behind_proxy(stage: Stage) -> Wrong | None:
    feeders = 1200 if stage.control else 2400
    cluster = Deployment.init(stage.binary, stage.folder, [1] * feeders, 12, sites=FEWEST_NODES)
    fleet = start(cluster, range(4))
    env = os.environ | {"NORDLICHT_TOKEN": cluster.cli("token", "--role", "analyst").strip()}
    out, log, api = stage.folder / "readings", stage.folder / "follower.log", ("--api", proxy_to(cluster.api))
    spawn(stage.binary, "export", "--follow", "--from", "-1m", "--out", out, *api, env=env, stderr=log.open("w"))
    fleet.collect(25)
    end = acked_until(cluster, fleet)
    times = "--from", end - 4000, "--to", end
    exported = run(stage.binary, "export", "readings", *times, "--out", stage.folder / "r.csv", *api, env=env)
    need(exported.code == 0, exported.said)
    is_whole = within(30, lambda: compare(f"'{out}/*/*.parquet'", fleet.saved, end) == (0, 0))
    files, said = len(list(out.glob("*/*.parquet"))), log.read_text().splitlines()[-1]
    return verdict(is_whole, f"with {feeders} feeders the export exits 0; the follower has {files} files: {said}")
