# rebooted-device-reuses-slot

**Open, and not traced. Found by** the deterministic simulation, with seed 104001927.

**Shows:** all clocks go back an hour in a total blackout, and a rebooted device then uses a slot twice. It looks like [time-wrong-after-blackout](time-wrong-after-blackout.md).

**Test:** `known_rebooted_device_reuses_slot`.
