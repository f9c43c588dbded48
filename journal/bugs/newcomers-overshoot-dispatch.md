# newcomers-overshoot-dispatch

**Open in part. Found by** the seeded model of [unlike devices](../up-and-down.md).

**Showed:** a dispatch went over 140% in 33 of 7,000 regions, to at most 164%. In most, many devices had just joined or got their headroom back, beside earlier ones that wait up to 1.8 s before they act.

**Cause:** the order falls as the newcomers are counted. They take their part at once, and the earlier devices still give their old one.

**Fix:** `steering/letting_go.rs` lowers the order further for the longest stated wait and a round, so far that the sum stays at 125%. It does nothing unless the share of such devices has just fallen by over a quarter.
A few of the 33 had another cause, a slip in [growing-headroom-overshoots-dispatch](growing-headroom-overshoots-dispatch.md): an outgrown park's headroom was taken to cover others' reports, and a gain of 0.66 was learned.

**Cost:** when the waiting devices follow that lower order, the dispatch is short for a moment. That dip was not measured.

**Left:** 12 of 7,000 regions, at up to 149%. The worst is over 140% for 1.5 s. Of those that were traced, some have deaf slow meters that return just before they are made up for, which their next reading shows up to 2.5 s later.
One has an outgrown park that waits, and no return states its wait.

**Tests:** `a_dispatch_stays_under_140_percent_when_many_join_devices_that_wait` has five seeds that were seen to fail without the fix. `known_newcomers_overshoot_dispatch` has four that are left.
