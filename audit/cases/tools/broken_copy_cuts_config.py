"""The connection breaks while `deploy/machines` copies a node's secrets. The machine must keep its whole files.

In the control the connection holds.
"""

from harness import Deployment

from ..case import ROOT, Stage, Wrong, case, need, verdict
from .machines import installed

BREAKING_SSH = f"""#!/usr/bin/env python3
import subprocess, sys
sent = sys.stdin.buffer.read()
sent = sent[: sent.find(b"BEGIN PRIVATE KEY")]
sys.exit(subprocess.run(["{ROOT}/audit/cases/machines/ssh", *sys.argv[1:]], input=sent).returncode)
"""


@case
def broken_copy_cuts_config(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [2])
    machines = installed(stage, cluster, wait_s=60)
    secrets = stage.folder / "machines" / cluster.host("relay:0") / "etc/nordlicht/relay-0/secrets.toml"
    whole = secrets.read_bytes()
    if not stage.control:
        (stage.folder / "ssh").write_text(BREAKING_SSH)
        (stage.folder / "ssh").chmod(0o755)
    need(machines("install", "relay:0") == stage.control, "the connection did not break as planned")
    left = secrets.read_bytes()
    return verdict(left == whole, f"{len(left)} of the {len(whole)} bytes of secrets.toml are left")
