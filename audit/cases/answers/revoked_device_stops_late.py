"""Half of the devices are revoked while their gateways hear no other node, and one of the two relays is dead.

They must stop following within 10 s, whenever their next greeting was due. The control cuts and kills nothing.
"""

from ..case import Stage, Wrong, timed_case
from .revoked_device_follows_on import revoke_unknown_to_gateways


@timed_case
def revoked_device_stops_late(stage: Stage) -> Wrong | None:
    return revoke_unknown_to_gateways(stage, devices=10, dead_relays=1, allowed_s=10)
