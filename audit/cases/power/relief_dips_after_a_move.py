"""A relieved feeder's owner is drained, and soon half of its devices lose their links. Its limit must hold.

That is the outside check's plan `handovers`, which has no control.
"""

import os
import re
import sys

from harness.tools import run

from ..case import ROOT, Stage, Wrong, case_by_name, need


@case_by_name(cores=3)
def relief_dips_after_a_move(stage: Stage) -> Wrong | None:
    options = ["--plan", "handovers", "--seed", "10223", "--keep", stage.folder / "record"]
    said = run(ROOT / "audit/outsider/run", stage.binary, *options, env=os.environ | {"PYTHON": sys.executable}).said
    if broken := re.search(r"(?m)^BROKEN +limits .*\n.*\n +(.+)", said):
        return Wrong(f"the limit was broken, first in {broken[1]}")
    need(re.search(r"(?m)^held +limits ", said), said[-300:])
    return None
