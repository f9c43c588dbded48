# limit-misses-late-large-device

**Found by** a review of the fixes. It came with that of [feeder-under-its-limit-is-curtailed](bug-feeder-under-its-limit-is-curtailed.md), and was never released.

**Showed:** a feeder of 110 homes and one large site, whose readings took 250 ms, stayed at 125% of its limit.

**Cause:** a load was taken once it had 99% of the devices, whatever their watts.

**Fix:** it is also passed over while the devices that it lacks can be 2% of the watts.

**Test:** `one_large_device_among_many_is_waited_for`.

**Cost:** two more sums for each reading at a gateway, which was not measured.

**Left:** in two runs of the case on a crowded machine, the feeder was held at 97% only after 9 and 15 s. Until then it was at up to 125% and 107%. Why was not established.
