"""A full test must play as many stationary cycles of each sine as Table 6 of the Nordic FCR requirements demands.

It orders each sine as `prequalify` does, and reads how long it will run. The first cycle is for settling.
The control leaves out the periods of 70, 90 and 150 s.
"""

from functools import partial

from harness import Cluster, Json, soon, wait_for
from harness.api import call

from ..case import Stage, Wrong, case, need, verdict
from ..market import region, trading


def is_taken(cluster: Cluster, period_s: int) -> bool:
    sine = {"product": "fcr_n", "mw": 0.06, "period_s": period_s, "hold_s": 300}
    return call(cluster, "/v1/regions/0/test", sine)[0] == 200


def running_test(cluster: Cluster, period_s: int) -> Json:
    return dict(
        wait_for("the test", lambda: (it := region(cluster)["dispatch"]) and it["test"]["period_s"] == period_s and it)
    )


@case
def prequalify_plays_too_few_sines(stage: Stage) -> Wrong | None:
    DEMANDED = {10: 5, 15: 5, 25: 5, 40: 5, 50: 5, 60: 5, 300: 2} | ({} if stage.control else {70: 5, 90: 5, 150: 3})
    cluster, fleet = trading(stage)
    short = []
    for period, least in DEMANDED.items():
        need(soon(partial(is_taken, cluster, period)), "the test was refused")
        test = running_test(cluster, period)
        if (cycles := round((test["until"] - test["from"]) / 1000 / period) - 1) < least:
            short.append(f"{period} s has {cycles} of {least}")
    return verdict(not short, f"sines with too few stationary cycles: {short}")
