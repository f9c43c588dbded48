"""Nothing listens at an inverter's address. The probe must say that it can't connect. The control has no map."""

import subprocess

from ..case import Stage, Wrong, case, verdict
from .sunspec import modbus


@case
def no_connection_called_no_map(stage: Stage) -> Wrong | None:
    address, cause = (modbus({}).split('"')[1], "no SunSpec map") if stage.control else ("127.0.0.1:502", "connect")
    probe = [stage.binary, "agent", "--sunspec", address, "--probe"]
    said = subprocess.run(list(map(str, probe)), check=False, capture_output=True, text=True).stderr.strip()
    return verdict(cause in said, said)
