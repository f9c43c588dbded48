"""A dispatch takes half of a region's reserve. A viewer's chart may withhold the activation, but must not show 0.

The control is an analyst's.
"""

import time

from harness import soon
from harness.console import Console

from ..case import Stage, Wrong, case, need, verdict
from ..market import trading
from ..steering import dispatch


@case
def viewer_chart_shows_no_activation(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, [20])
    dispatch(cluster, 30_000)
    console = Console(cluster, "analyst" if stage.control else "viewer")
    time.sleep(6)
    soon(lambda: all(fleet.orders()))
    shown, orders = console.text("#activation-values"), set(fleet.orders())
    need(all(orders), f"the devices' orders are {orders}")
    return verdict(shown != "0", f"the chart's activation is {shown!r} percent, and the devices have {orders} permille")
