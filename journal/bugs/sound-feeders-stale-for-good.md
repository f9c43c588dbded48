# sound-feeders-stale-for-good

**Showed:** the outside check, in the drills `long-dark-gone` and `long-dark-gone-repaired`. After a long blackout from which one gateway didn't return, feeders that it had never held stayed `stale` for their
last 10 to 17 s. Release 0.3 had passed both.

**Cause:** a stored row had one grade for all feeders of its region, and a count gave one grade to all rows of its 10 s.

**Fix:** a count grades each row, and a stale row names the feeders that are sound (`Row::sound`). Sums keep those that are sound in every part, and merges those that are in either copy.

**Test:** `a_doubt_about_one_feeders_seconds_makes_no_other_feeder_or_second_stale`, and the two drills.

**Cost:** history files have version 3, with one byte more for each row. Those of versions 1 and 2 are read as before. A sound feeder's window becomes `final` only with its region's.

**Failed:** marking only by the catalogue, when a window is read. The mark would go when the gateway returns, before its readings are counted.

**Not a bug:** the same drill missed a window of a region that had saved no reading in the last 10 s before the cut. The API names that time in a gap `unknown`.
