# short-report-names-inverted-range

**Found by** a tester of the operator's tools.

**Showed:** `report --products --from -5s` failed with "no window of 200ms is recorded from 16:42:00 to 16:41:00".

**Cause:** products need whole minutes. The start was rounded up and the end down, and nothing checked that a minute was left. `--step 1min` had the same flaw.

**Fix:** such a range is refused at once, with the times that were given and the remedy.

**Test:** `a_report_without_a_whole_window_is_refused_with_the_range_that_was_given`. It uses the new function, so the failure was seen on the earlier binary instead.
