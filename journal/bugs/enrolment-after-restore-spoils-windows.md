# enrolment-after-restore-spoils-windows

**Found by** a tester of orders, in 0.5.0.

**Showed:** a restore undid no enrolment. One new device then made all windows since the backup `stale`, for good.

**Cause:** aggregators took any enrolment within a day for a repeat. That guess is older than the memos, which say what was undone, but not that nothing was.

**Fix:** at the `resume`, the leader notes that the memos know of none. It does so with a miscount without feeders, since the catalogue that aggregators fetch can take no new field.
The guess stays for undone times of which no memo has told, as in a rebuild or a restore by an early release.

**Test:** `a_memo_of_any_age_shows_that_a_restore_has_undone_no_enrolment`, and the end of `windows_that_a_restore_has_undone_are_stale_until_the_resume_and_for_good_where_an_enrolment_is_repeated`.

**Cost:** none.
