# lost-log-keeps-period-unfinal

**Found by** the work on [small-loss-keeps-period-unfinal](small-loss-keeps-period-unfinal.md), whose fix left it.

**Showed:** both of a feeder's logs were lost. The later windows of those ten minutes were whole and not `stale`, but never became `final`. The same held around the bad blocks of a sealed file.

**Cause:** such a log or file may return. What it brings is sealed as one file for the whole period, which either counted or was `late`.

**Fix:** a loss keeps only its own windows open, and a file is late for just the times that were closed when it was listed. A chunk that has both kinds is counted in parts, and a page splits such a block.

| Option | Why, or why not |
|---|---|
| Close by spans of 10 s | Up to 10 s on each side of a loss would never be `final` |
| Seal two files | Time can close between the job and the listing, and a file from the archive is already written |
| **List each late part as the file's tag with that part's bounds** | The catalogue, the memos and the manifests keep their formats |

**Cost:** an aggregator of 0.5.0 doesn't know such parts. If a log returns before it is upgraded, it counts the whole file.

**Tests:** the case `lost-log-keeps-period-unfinal`, which failed before. Also `a_loss_holds_up_no_other_window_of_its_period`, `a_log_that_returns_counts_for_its_loss_and_not_for_the_final_windows_around_it` and `a_block_that_is_late_in_part_is_split`.
