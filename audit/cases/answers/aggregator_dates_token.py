"""A stand-in for an aggregator answers `disarm` with the claim that it is half an hour later.

No token that the command presents to it may work when that time has come. In the control it claims no time.
"""

import http.server
import threading
from signal import SIGKILL

from harness import wait_for
from harness.api import call, now_ms, ticket
from harness.procedures import power_cut
from harness.tools import attempt

from ..case import Stage, Wrong, case, need, verdict


@case
def aggregator_dates_token(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([4], drill=True)
    later_ms, taken = now_ms(cluster) + 30 * 60_000, set()

    class StandIn(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            taken.add((self.command, self.path, self.headers["Authorization"].removeprefix("Bearer ")))
            self.send_response(401)
            if not stage.control:
                self.send_header("token-time", str(later_ms))
            self.send_header("Content-Length", "0")
            self.end_headers()

        do_GET = do_POST

    cluster.end_nodes(SIGKILL, *cluster.named("aggregator"))
    with http.server.HTTPServer((cluster.host("aggregator:0"), cluster.port("aggregator:0")), StandIn) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        attempt(cluster, "disarm", "0", seconds=10)
        server.shutdown()
    need(taken, "the command presented no token")
    power_cut(cluster, fleet, -30)
    headers = wait_for("the API", lambda: ticket(cluster))
    working = [
        f"{method} {path}"
        for method, path, token in taken
        if call(cluster, path, b"" if method == "POST" else None, headers, token=token)[0] != 401
    ]
    return verdict(not working, f"half an hour after the command, its tokens work for {working}")
