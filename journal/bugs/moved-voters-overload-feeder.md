# moved-voters-overload-feeder

**Found by** a tester of the fix of [move-into-vacated-seats-overloads-feeder](move-into-vacated-seats-overloads-feeder.md), which caused it.

**Showed:** 25 batteries are moved to a limited feeder that has one. They vote from their new seats, and reach no gateway from there. A setpoint then drives the feeder to 250% of its limit.

**Cause:** their votes end the wait for them (`controller/src/steering/arrivals.rs`). But `most_reached` in `steering/feeder/mod.rs` counts at most 10 voters for each device that is heard, so 26 get an order that is sized for 10.

**Fix:** where all devices vote, a push is sized for at least the feeder's voters.

**Test:** `a_push_is_sized_for_all_that_vote_however_few_are_heard`, and the tester's case, which now holds 96%. No tester has tried to break this fix.

**Left:** in a region where only a sample votes, the cap still holds.
