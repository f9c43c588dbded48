# returning-devices-overshoot

**Found by** a tester of the products, in 0.5.0.

**Showed:** one of two feeders lost power for 8 s under a dispatch of 50 kW. At its return the region gave 100 kW for half a second.

**Cause:** the dark feeder was told the raised order too, and its devices pushed before any load showed them.

**Fix:** the command that gives a dark feeder's part to others limits that feeder to 0. The one that lifts the limit is sized for it. See [the decision](../silent-devices.md).

**Test:** `a_dispatch_is_never_too_much_for_devices_that_are_silent_or_come_back`, in `crates/controller/tests/steering/silence.rs`.
