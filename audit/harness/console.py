"""The console, in a real browser."""

import json
import shlex
import subprocess

from .cluster import Cluster, Json
from .waiting import wait_for


class Console:
    """One page of Chromium, signed in and live. The browser ends with this process."""

    def __init__(self, cluster: Cluster, role: str) -> None:
        profile = shlex.quote(str(cluster.folder / f"browser-{role}"))
        options = f"--headless --no-sandbox --disable-gpu --disable-background-networking --user-data-dir={profile}"
        line = f"exec chromium {options} --no-proxy-server --remote-debugging-pipe 3<&0 4>&1 >/dev/null 2>&1"
        self.browser, self.calls = subprocess.Popen(line, shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE), 0
        self.session: Json = {}
        url = f"{cluster.api}/#token={cluster.cli('token', '--role', role).strip()}"
        self.session = self.call("Target.attachToTarget", flatten=True, **self.call("Target.createTarget", url=url))
        wait_for("the console", lambda: self.text("main:not(.frozen) #tiles"), 40)

    def call(self, method: str, **params: object) -> Json:
        assert self.browser.stdin and self.browser.stdout
        self.calls += 1
        request = {"id": self.calls, "method": method, "params": params} | self.session
        self.browser.stdin.write(json.dumps(request).encode() + b"\0")
        self.browser.stdin.flush()
        message = b""
        while byte := self.browser.stdout.read(1):
            if byte != b"\0":
                message += byte
            elif (reply := json.loads(message)).get("id") == self.calls:
                return dict(reply.get("result", {}))
            else:
                message = b""
        raise EOFError("the browser has ended")

    def evaluate(self, script: str) -> str:
        return str(self.call("Runtime.evaluate", expression=script).get("result", {}).get("value", ""))

    def text(self, selector: str) -> str:
        return " ".join(self.evaluate(f"document.querySelector({selector!r})?.innerText").split())

    def click(self, selector: str) -> None:
        self.evaluate(f"document.querySelector({selector!r}).click()")
