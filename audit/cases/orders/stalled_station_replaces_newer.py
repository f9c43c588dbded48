"""A setpoint that waited in a stalled IEC 104 station must not replace a newer one, given through the second station.

The first station is paused for 7 s. The control room gets no confirmation in 4 s, and hangs up. The control has no
pause.
"""

import time
from signal import SIGCONT, SIGSTOP

from harness import soon
from harness.station import Station

from ..case import Stage, Wrong, case, need, verdict
from ..market import trading


@case
def stalled_station_replaces_newer(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage)
    first = Station(cluster, 2404, "--direct-setpoints")
    first.read(107)
    if not stage.control:
        first.process.send_signal(SIGSTOP)
        time.sleep(0.2)
    first.send_setpoint(0.05)
    time.sleep(4)
    first.close()
    second = Station(cluster, 2405, "--direct-setpoints")
    second.send_setpoint(-0.05)
    need(second.answer(7, 150)[0], "the newer setpoint was refused")
    time.sleep(2)
    need(soon(lambda: fleet.given_w() < -45_000), "the newer setpoint was not followed")
    before = fleet.given_w()
    first.process.send_signal(SIGCONT)
    time.sleep(4)
    return verdict(
        soon(lambda: fleet.given_w() < -45_000),
        f"the confirmed newer setpoint gave {before / 1e3:.0f} kW; "
        f"4 s later the devices give {fleet.given_w() / 1e3:.0f} kW",
    )
