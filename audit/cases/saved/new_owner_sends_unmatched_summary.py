"""The outside check's plan `handovers`, of whose verdict only the promise `summaries` counts here."""

import re
import subprocess

from ..case import ROOT, Stage, Wrong, case_by_name, verdict


@case_by_name(cores=2)
def new_owner_sends_unmatched_summary(stage: Stage) -> Wrong | None:
    plan = ["--plan", "blips" if stage.control else "handovers", "--seed", "10223", "--keep", str(stage.folder / "out")]
    said = subprocess.run([ROOT / "audit/outsider/run", stage.binary, *plan], capture_output=True, text=True).stdout
    [(outcome, evidence)] = re.findall(r"(?m)^(held|BROKEN) +summaries.*\n(.*)", said)
    return verdict(outcome == "held", f"summaries that their devices could not match: {evidence.strip()}")
