# moved-voters-overload-feeder

**Open. Found by** a tester of the fix of [move-into-vacated-seats-overloads-feeder](bug-move-into-vacated-seats-overloads-feeder.md), which caused it. 48a1a33 doesn't have it.

**Shows:** 25 batteries are moved to a limited feeder that has one. They vote from their new seats, and reach no gateway from there. A setpoint then drives the feeder to 250% of its limit.

**Cause:** their votes end the wait for them (`controller/src/steering/arrivals.rs`). But `most_reached` in `steering/feeder/mod.rs` counts at most 10 voters for each device that is heard, so 26 get an order that is sized for 10.

**Not reached.** It was found after the last fixes, and no remedy was tried. Counting the voters without that cap may do.

**Test:** `moved_voters_overload_feeder` in `audit/known/clusters.py`.
