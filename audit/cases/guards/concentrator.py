"""A concentrator that runs alone, without any server."""

import subprocess

from harness import Deployment

from ..case import Stage

ADDRESS = "127.0.9.2", 7500
TABLE = '[[concentrator]]\nname = "h"\nlisten = "127.0.9.2:7500"\nfeeders = [0]\nservers = ["127.0.0.0/16"]\n'


def alone(stage: Stage, devices: int, *options: str) -> Deployment:
    cluster = Deployment.init(stage.binary, stage.folder, [devices], 1, tables=TABLE)
    subprocess.Popen([stage.binary, "concentrator", "--config", cluster.dir / "concentrators/h.toml", *options])
    return cluster
