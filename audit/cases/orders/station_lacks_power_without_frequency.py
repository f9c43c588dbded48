"""The station must send the power of a region whose devices measure no frequency. In the control they measure it."""

import struct

from harness import Appliance, soon, wait_for
from harness.station import Station

from ..case import Stage, Wrong, case, verdict

NO_FREQUENCY, INVALID = 65_535, 0x80


class WithoutFrequency(Appliance):
    def frequency_mhz(self) -> int:
        return NO_FREQUENCY


@case
def station_lacks_power_without_frequency(stage: Stage) -> Wrong | None:
    cluster, fleet = stage.started([20], appliances=[Appliance(5000) for _ in range(20)])
    cluster.order("default-limit", "--w-per-device", "10000")
    for appliance in () if stage.control else fleet.appliances.values():
        appliance.__class__ = WithoutFrequency
    station = Station(cluster, 2404)
    wait_for("the windows", lambda: (cluster.get("/v1/regions/0")["frequency_hz"] is None) != stage.control)
    wait_for("the station", lambda: bool(station.read(101)[4] & INVALID) != stage.control)

    def has_power() -> bool:
        mw, quality = struct.unpack("<fB", station.read(102)[:5])
        return bool(quality == 0 and abs(mw + 0.1) < 0.002)

    return verdict(soon(has_power), f"of 0.1 MW, power_mw and its quality are {station.read(102)[:5].hex()}")
