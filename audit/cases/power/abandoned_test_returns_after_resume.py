"""An emergency stop makes `prequalify` give up, and the fleet is then resumed."""

import subprocess

from harness import Trace, wait_for

from ..case import Stage, Wrong, case


@case
def abandoned_test_returns_after_resume(stage: Stage) -> Wrong | None:
    """A test that nobody judges must not displace the answer to the true frequency. The control clears it by hand."""
    cluster, fleet = stage.started([20])
    cluster.order("default-limit", "--w-per-device", "10000")
    wait_for("the reserve", lambda: (cluster.get("/v1/regions/0")["reserve_down_w"] or 0) > 55_000)
    words = ["prequalify", "0", "--product", "fcr_d_down", "--mw", "0.04", "--dir", str(cluster.dir), "--out"]
    with (stage.folder / "prequalify.log").open("w") as log:
        process = subprocess.Popen([stage.binary, *words, stage.folder / "evidence"], stdout=log, stderr=log)
    wait_for("the test", lambda: cluster.get("/v1/regions/0")["dispatch"], 20)
    cluster.order("emergency-stop")
    wait_for("prequalify to give up", process.poll, 20)
    if stage.control:
        cluster.order("clear-dispatch", "0")
    cluster.order("resume")
    for appliance in fleet.appliances.values():
        appliance.true_mhz = 49_700
    if (given_w := max(Trace(fleet.given_w, 10).values)) < 50_000:
        test = cluster.get("/v1/regions/0")["dispatch"]
        return Wrong(f"prequalify has exited {process.returncode}, and 49.7 Hz gets {given_w:.0f} of 60000 W: {test}")
    return None
