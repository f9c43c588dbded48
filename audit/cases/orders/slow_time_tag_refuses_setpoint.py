"""An IEC 104 setpoint whose time tag is within the allowed 10 s must replace the one before it.

The control room's clock is 8 s behind for the second setpoint, as when its standby server takes over. In the control,
the clock stays right.
"""

import struct
import time

from harness import wait_for
from harness.station import ACTIVATION, Station

from ..case import Stage, Wrong, case, need, verdict
from ..market import trading

TIMED_SETPOINT = 63


def give(station: Station, mw: float, behind_s: float) -> bool:
    tag = time.time() - behind_s
    year, month, day, hour, minute = time.gmtime(tag)[:5]
    data = struct.pack("<fBHBBBBB", mw, 0, int(tag % 60 * 1000), minute, hour, day, month, year % 100)
    station.send(TIMED_SETPOINT, ACTIVATION, 150, data)
    return station.answer(7, 150)[0]


@case
def slow_time_tag_refuses_setpoint(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    (points := stage.folder / "points.csv").write_text(cluster.cli("iec104", "--points").replace("C_SE_NC", "C_SE_TC"))
    station = Station(cluster, 2404, "--direct-setpoints", "--point-list", str(points))
    station.read(107)
    need(give(station, 0.05, 0), "the first setpoint was refused")
    wait_for("the first setpoint", lambda: fleet.given_w() > 45_000)
    time.sleep(2)
    is_confirmed = give(station, -0.05, 0 if stage.control else 8)
    time.sleep(2)
    return verdict(
        is_confirmed,
        f"the newer -50 kW was {'confirmed' if is_confirmed else 'refused'}, "
        f"and the devices give {fleet.given_w() / 1e3:.0f} kW",
    )
