"""A site of 12 kW is offline, and its ticket has ended. A setpoint holds its feeder at the limit of 20 kW.

Four batteries reach only their relays, and tell those that they draw 200 W more. Control: they reach their gateway.
"""

import time

from ..case import Stage, Wrong, timed_case
from .offline_site import keeps_limit, site_offline_for

CUT_OFF = range(4)


@timed_case
def unacked_devices_hide_offline_load(stage: Stage) -> Wrong | None:
    cluster, fleet = site_offline_for(stage, 15, short_ticket=True)
    ports = set() if stage.control else cluster.gateway_ports()
    fleet.delay_s = lambda device, port: None if device in CUT_OFF and port in ports else 0
    time.sleep(3)
    for device in CUT_OFF:
        fleet.appliances[device].baseline_w += 200
    time.sleep(4)
    return keeps_limit(fleet, 8)
