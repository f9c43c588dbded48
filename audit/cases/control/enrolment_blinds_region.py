"""A region of 8,000 running devices gets 240,000 more enrolled, ahead of their roll-out, while the frequency moves.

Nothing fails, and every meter votes on, so each step must be answered on time. The control enrols 240.
The drill's own verdict is not used, since its judge expects a fixed roster.
"""

import subprocess

from ..case import Stage, Wrong, case_by_name, verdict
from .steps import Drill, steps


@case_by_name(cores=4)
def enrolment_blinds_region(stage: Stage) -> Wrong | None:
    rows = (f"{10**6 + n},{8 + n % 48},0\n" for n in range(240 if stage.control else 240_000))
    (file := stage.folder / "new.csv").write_text("device,feeder,region\n" + "".join(rows))
    fleet = {"devices": 8000, "feeders": 8, "regions": 1}
    drill = Drill(stage, duration_s=13, fleet=fleet, grid=steps(7.03, 12.4, 0.431))
    drill.sleep_until(7)
    subprocess.run([stage.binary, "enrol", file, "--dir", drill.out / "cluster"], check=True)
    times = drill.outcome().answers_ms()
    return verdict(max(times) <= 120, f"the steps were answered after {times} ms")
