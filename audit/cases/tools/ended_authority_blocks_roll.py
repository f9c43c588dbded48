"""`rotate api` is run twice "at once", as it advises after a theft. A roll must then give the aggregators their files.

The control rolls between the two runs.
"""

import subprocess

from harness import Deployment
from harness.procedures import edit
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict
from .machines import installed


def serve_by_tls(cluster: Deployment, name: str, host: str) -> None:
    subprocess.run(["ip", "address", "add", f"{host}/32", "dev", "lo"], check=True)
    edit(cluster, lambda text: text.replace(cluster.nodes[name]["public"], f"{host}:8443"))


@case
def ended_authority_blocks_roll(stage: Stage) -> Wrong | None:
    cluster = Deployment.init(stage.binary, stage.folder, [1])
    for number, name in enumerate(cluster.named("aggregator"), 1):
        serve_by_tls(cluster, name, f"10.9.0.{number}")
    machines = installed(stage, cluster, wait_s=20)
    cluster.cli("status", "--wait", "60")
    cluster.cli("rotate", "api")
    if not stage.control:
        attempt(cluster, "rotate", "api")
    is_rolled = machines("roll", "aggregator")
    code, said = attempt(cluster, "status")
    return verdict(is_rolled and not code, f"the roll has ended: {is_rolled}; `status` exits {code}: {said[:120]}")
