"""The IEC 104 point `dispatch_mw` must be the setpoint in force after clamping, or else not be of good quality.

A dispatch of 100 kW is cut down to 20 kW by a later sale of FCR-D. Then a test rests at 0 kW. The control has neither.
"""

import struct
import time

from harness import Trace, wait_for
from harness.api import call
from harness.station import Station

from ..case import Stage, Wrong, case, need, verdict
from ..market import order, sell, trading


@case
def dispatch_point_wrong(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    station, seen = Station(cluster, 2404), []

    def read_beside_steady_power() -> list[tuple[float, int, float]]:
        """Empty while the power moves, as it does after a stall of the machine."""
        given_w, (mw, quality) = Trace(fleet.given_w, 1).values, struct.unpack_from("<fB", station.read(107))
        is_steady = max(given_w) - min(given_w) < 3000 and None not in fleet.orders()
        return [(mw, quality, given_w[-1] / 1e6)] * is_steady

    def look(what: str) -> None:
        time.sleep(3)
        [(mw, quality, given)] = wait_for("steady power", read_beside_steady_power)
        seen.append(
            (
                quality != 0 or abs(mw - given) < 0.005,
                f"{what}: {given:.3f} MW given, point {mw:.3f}, quality {quality}, clamped {station.read(124)[0]}",
            )
        )

    order(cluster, "dispatch", 0, "--mw", 0.1, "--for-s", 120)
    if not stage.control:
        sell(cluster, "fcr_d_up", 0.1, must=False)
    look("dispatch")
    if not stage.control:
        order(cluster, "schedule", "clear", 0)
        need(
            call(cluster, "/v1/regions/0/test", {"product": "fcr_d_down", "mw": 0.06, "hold_s": 300})[0] == 200,
            "no test",
        )
        look("test")
    return verdict(all(it[0] for it in seen), "; ".join(it[1] for it in seen))
