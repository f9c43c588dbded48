# exchanged-off-devices-cut-dispatch

**Found by** a tester of the fix of [move-into-vacated-seats-overloads-feeder](move-into-vacated-seats-overloads-feeder.md), which caused it. 48a1a33 doesn't have it.

**Shows:** two limited feeders exchange 10 devices that are off. A running dispatch falls from 26 to 14 kW. That lasted for the 25 s that were watched, and by the code for 10 minutes.

**Cause:** room is kept for moved devices even where the feeder's count doesn't rise (`controller/src/steering/arrivals.rs`).

**Not reached.** It was found after the last fixes, and no remedy was tried. Without that room, moved devices that obey and are not heard overload the feeder.

**Test:** `exchanged_off_devices_cut_dispatch` in `audit/known/clusters.py`.

**Ended** by [steering by the census and the baselines](../feed-forward.md). A device that never greets is not counted, and takes no room. The test is `devices_that_never_run_take_no_room`.
