# upgrade-still-moves-final-medians

**Found by** a tester of the latest fixes, in that of [two-wrong-values-move-median](two-wrong-values-move-median.md).

**Showed:** the frequency swung by 300 mHz, and 9 of 42 meters were stuck. After the upgrade from 0.3, half of the `final` minutes had another `median_hz`, by up to 5 mHz. One second moved by 62 mHz.

**Cause:** a region's median, and a minute that isn't stored yet, are merged when they are read, and merging had changed. Clearing the new bit in old files also moved an outer median by 1 mHz, which can cross the bound of agreement.

**Fix:** a spread from an old history file is marked, and is merged as 0.3 did (`core/src/frequency.rs`, `is_old`). Sums of such spreads keep the mark, and so do rewritten files, in a bit that version 5 had free.
Another count of the same readings no longer replaces a cell that is old or final (`aggregator/src/chunk.rs`).

**Tests:** three in `aggregator/src/history/format.rs`, and the tester's case.

**Cost:** windows of 0.3 keep its medians, also where [fast meters](fast-meters-outvote-median.md) or several wrong values had moved them.
