"""A setpoint must lapse `--hold-s` after the control room sent it, even if the station was stalled meanwhile.

The hold is 5 s, and the station is paused for 12 s. The control room gets no answer, and hangs up. The control has no
pause.
"""

import time
from signal import SIGCONT, SIGSTOP

from harness import within
from harness.station import Station

from ..case import Stage, Wrong, case, verdict
from ..market import trading


@case
def stalled_station_revives_setpoint(stage: Stage) -> Wrong | None:
    cluster, fleet = trading(stage, [20])
    station = Station(cluster, 2404, "--direct-setpoints", "--hold-s", "5")
    station.read(101)
    time.sleep(0.5)
    if not stage.control:
        station.process.send_signal(SIGSTOP)
        time.sleep(0.2)
    station.send_setpoint(0.05)
    time.sleep(10)
    station.close()
    time.sleep(2)
    station.process.send_signal(SIGCONT)
    is_revived = within(8, lambda: fleet.given_w() > 1000)
    return verdict(not is_revived, f"over 12 s after a setpoint for 5 s, the fleet gives {fleet.given_w():.0f} W")
