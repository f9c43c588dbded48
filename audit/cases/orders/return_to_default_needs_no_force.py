"""A limit under a tenth of a feeder's load needs `--force`, also if it comes by `--default`.

A feeder's one device feeds in 90 kW, and the default is 4 kW a device. The control gives `--watts 4000`.
"""

from harness import Appliance, wait_for
from harness.tools import attempt

from ..case import Stage, Wrong, case, verdict

SOLAR = 3


@case
def return_to_default_needs_no_force(stage: Stage) -> Wrong | None:
    cluster, _ = stage.started(
        [1, 20], appliances=[Appliance(-90_000, 0, 90_000, SOLAR), *(Appliance() for _ in range(20))]
    )
    cluster.order("feeder-limit", "0", "--watts", "120000")
    wait_for("the park's power", lambda: cluster.get("/v1/feeders/0")["power_w"] < -85_000)
    code, said = attempt(cluster, "feeder-limit", 0, *(["--watts", 4000] if stage.control else ["--default"]))
    return verdict(code == 2 and "--force" in said, f"a limit of 4 kW on a park of 90 kW exits {code}: {said}")
