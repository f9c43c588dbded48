# repeated-hour-swapped

**Found by** a tester of the reserve products, in 0.5.0.

**Showed:** a row for 03:00 to 24:00 stood above the two for the hour that repeats when the clocks go back. Their megawatts were swapped.

**Cause:** one falling pair of rows was enough to take the file for newest first.

**Fix:** a file counts as newest first only if all its rows fall, on both sides of that hour. One that falls mostly, or only on one side, is refused: it reads as well either way.

**Tests:** `the_repeated_hour_is_not_turned_round_by_a_row_that_stands_above_it`.
