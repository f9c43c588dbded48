# hung-lookups-block-battery

**Found by** an outside test of 0.6.0.

**Shown.** The name server of twenty inverters went silent. A battery with a numeric address ignored an order for all of 20 s while it counted as reserve, and after a stop saved 0 of 30 measurements.

**Cause.** Look-ups that were given up went on, and filled the 24 threads that also save. The device's and the link's loops each awaited a save.

**Fix.** A name has one look-up at a time, on a thread of its own, also for MQTT. No loop awaits a save, and an inverter whose save has taken 2 s offers nothing. The battery follows in 1 s, and saves 30 of 30.

**Test.** The case of this name.

**Cost.** A thread for each name that hangs.
