# arrived-devices-stay-awaited

**Found by** a tester of the fix of [move-into-vacated-seats-overloads-feeder](move-into-vacated-seats-overloads-feeder.md), which caused it. 48a1a33 doesn't have it.

**Shows:** 15 running devices are moved to a limited feeder, and 20 that are off are enrolled on it, in one file or within 6 s. Once all moved ones are heard, a dispatch of 17.5 kW, within the reserve, still gets 11 kW.

**Cause:** the count of moved devices doesn't fall as they arrive, so the new seats fill it for 10 minutes (`controller/src/steering/arrivals.rs`).

**Not reached.** It was found after the last fixes, and no remedy was tried. Lowering it for each device that is newly heard would let new running devices hide late moved ones.

**Test:** `arrived_devices_stay_awaited` in `audit/known/clusters.py`.

**Ended** by [steering by the census and the baselines](../feed-forward.md). Nobody is awaited: a device takes room from its hello on. The test is `devices_that_never_run_take_no_room`.
