"""A web page of another origin posts a dispatch with `Content-Type: application/json`, as the manual's `curl --json`
does. The API must take it. In the control the page leaves that header out.
"""

import http.server
import json
import queue
import subprocess
import threading
import time
import urllib.parse

from ..case import Stage, Wrong, case, verdict


@case
def browser_cannot_post_json(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20])
    time.sleep(2)
    headers = {"Authorization": f"Bearer {cluster.token}"} | (
        {} if stage.control else {"Content-Type": "application/json"}
    )
    request = json.dumps({"method": "POST", "headers": headers, "body": '{"mw": 0.01, "for_s": 60}'})
    page = f"""<script>fetch("{cluster.api}/v1/regions/0/dispatch", {request})
        .then(reply => reply.status, String).then(outcome => fetch("/outcome?" + outcome))</script>"""
    outcomes: queue.Queue[str] = queue.Queue()

    class Site(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if self.path.startswith("/outcome?"):
                return outcomes.put(urllib.parse.unquote(self.path.partition("?")[2]))
            self.wfile.write(f"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n{page}".encode())

    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8000), Site).serve_forever).start()
    options = ["--headless", "--no-sandbox", "--disable-background-networking", "--remote-debugging-port=0"]
    subprocess.Popen(
        ["chromium", *options, f"--user-data-dir={stage.folder}/browser", "http://127.0.0.1:8000/"],
        stderr=subprocess.DEVNULL,
    )
    outcome = outcomes.get(timeout=60)
    return verdict(outcome == "200", f"the page's POST came to: {outcome}")
