# upgrade-moves-lossy-medians

**Fixed. Found by** a tester of the fix of [lost-bundle-moves-median](lost-bundle-moves-median.md), which brought it.

**Showed:** under 0.6.0, meters that report every 25 ms lost 40% of their frames for 8 s, and that time became `final`. The cluster was upgraded, and the aggregators lost their disks. In the recount, 3 and 11 of the region's 40 final windows went from a `median_hz` of 50.01 to 49.99, in 2 runs of 2. Their `median_partial` and `partial` changed too. A recount by 0.6.0 changes nothing.

**Cause:** `Planes::totals` in `core/src/totals.rs` now weighs a feeder by the devices that have their first slot, also for sealed files of 0.6.0. An aggregator that keeps its disk keeps the old weights, so two owners can differ for good.

**Fix:** totals are counted as 0.6.0 counts them again, so every median is the same. `median_partial` goes by the fewest devices that can be in the median: each eighth of a window that the readings lack may be a first reading.

| Option | Verdict |
|---|---|
| The old rule for all time before the upgrade | A gateway that counts a file would have to know that time, and mixed nodes would still differ |
| Store the number of first readings beside the old weights | Exact, but it changes the formats of messages and history |
| **A lower bound from the totals as they are** | Chosen. It also marks the windows that 0.6.0 has stored |

**Cost:** `median_partial` can be set needlessly. A fleet that reports every 25 ms gets it once it loses over 1.25% of its readings. A feeder that lacks first readings has its whole weight in its region again, and the region is marked when over a tenth of its devices may be out of the median. `partial` and `median_partial` of an old final window can still turn true with the upgrade.

**Test:** the case, with a binary of 0.6.0 in `NORDLICHT_0_6`.
