# returning-holder-lifts-stale

**Found by** the simulation, once it played a long staggered stop. It has not been shown on real processes.

**Showed:** the coordinators stopped 19 s before the rest, and the servers started before the devices. One of a feeder's gateways had a new disk, and the other came last.
From its return until it had handed over, windows with acked readings showed 0 readings, and were not `stale`. 4 of 4 seeds had it.

**Cause:** an aggregator that starts doubts all windows up to its start, until the holders have compared. It went by the tentative time, so the doubt ended where the coordinators had stopped.
The later windows were marked only for as long as their last holder was down. It is the mistake of [undated-ends](../undated-ends.md), in the aggregator.

**Fix:** such a doubt grows with the time until that is sure (`Gap::undated` in `aggregator/src/live/debt.rs`).

**Why the simulation had missed it, and all the bugs of staggered stops:**

- Its stagger was at most 4 s, and a tenure's end has a margin of 10 s.
- Its devices stayed on, so the time was sure at once.
- Its model of Raft never told the coordinators that a new history begins, so the catalogue never knew of a tentative time. Every blackout now does.
- Nothing checked what a page would read, nor what a removal left.

With the fixes taken out, the first 12 seeds had passed. Now [four planted bugs](../../planted/README.md#in-the-simulation) fail.
A fifth, that any log passes for whole, shows in none of 24 seeds, because the doubt after each restart covers the same windows.

**Cost:** the windows of an outage are `stale` until the feeder's holders have compared, as they are when all start together.

**Test:** `after_a_long_stagger_a_new_disk_passes_for_no_holder`, which failed without the fix.
