# upgrade-moves-lossy-medians

**Open. Found by** a tester of the fix of [lost-bundle-moves-median](lost-bundle-moves-median.md), which brought it.

**Shows:** under 0.6.0, meters that report every 25 ms lost 40% of their frames for 8 s, and that time became `final`. The cluster was upgraded, and the aggregators lost their disks. In the recount, 3 and 11 of the region's 40 final windows went from a `median_hz` of 50.01 to 49.99, in 2 runs of 2. Their `median_partial` and `partial` changed too. A recount by 0.6.0 changes nothing.

**Cause, by reading:** `Planes::totals` in `core/src/totals.rs` now weighs a feeder by the devices that have their first slot, also for sealed files of 0.6.0. An aggregator that keeps its disk keeps the old weights, so two owners can differ for good.

**Not yet tried:** the old rule for all time before the upgrade, as [upgrade-still-moves-final-medians](upgrade-still-moves-final-medians.md) has for 0.3.

**Test:** the case, with a binary of 0.6.0 in `NORDLICHT_0_6`.
