# enrolment-dips-dispatch

**Found by** a tester of the fix of [enrolled-devices-overload-feeder](enrolled-devices-overload-feeder.md), which caused it. 48a1a33 doesn't have it.

**Shows:** 40 devices that are off are enrolled on a limited feeder, beside 20 that run. A running dispatch falls from 15 to 6 kW for 6 s.

**Cause:** every new seat counts as obeying for that time (`controller/src/steering/arrivals.rs`), and the region had no other feeder to make up for it.

**Not reached.** It was found after the last fixes, and no remedy was tried. Without that room, devices that run as they are enrolled overload the feeder.

**Test:** `enrolment_dips_dispatch` in `audit/known/clusters.py`.

**Ended** by [steering by the census and the baselines](../feed-forward.md). An enrolment changes no count. The test is `devices_that_never_run_take_no_room`.
