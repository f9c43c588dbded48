"""Installed as the manual says, the agent's unit must wait its 5 s before a restart. systemd's own loader is asked."""

import os
import re
import shutil
import subprocess

from ..case import Stage, Wrong, case, verdict


@case
def unit_restarts_at_once(stage: Stage) -> Wrong | None:
    unit = shutil.copy("deploy/systemd/nordlicht-agent.service", stage.folder)
    for name in ["nordlicht-agent.service.d"] + ["nordlicht-.service.d"] * (not stage.control):
        if os.path.isdir(f"deploy/systemd/{name}"):
            shutil.copytree(f"deploy/systemd/{name}", stage.folder / name)
    settings = os.environ | {
        "SYSTEMD_LOG_LEVEL": "debug",
        "SYSTEMD_LOG_TARGET": "console",
        "SYSTEMD_UNIT_PATH": str(stage.folder),
    }
    dump = subprocess.run(
        ["systemd-analyze", "verify", "--man=no", unit], env=settings, capture_output=True, text=True
    ).stdout
    wait = re.findall(r"RestartSec: (.+)", dump)[0]
    return verdict(
        not re.fullmatch(r"[\d.]+[mu]s|[0-4](\.\d+)?s|0", wait),
        f"systemd loads the agent's unit with RestartSec {wait}; its file asks for 5s",
    )
