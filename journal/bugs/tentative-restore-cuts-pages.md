# tentative-restore-cuts-pages

**Found by** a review of the fixes.

**Showed:** restored coordinators started 8 s before the other nodes, one gateway had lost its disk, and the operator resumed before any device was heard. Pages lacked
the acked readings since the backup, with `next: null` and `stale: false`.

**Cause:** a page ends just after cluster time, which then lies before saved readings.

**Fix:** a page whose range reaches beyond a tentative time is `stale` (`http/readings.rs`).

**Failed:** moving the tentative time up to the last saved reading. Orders of a tentative time are dated anew by its one step, and there would be several.

**Test:** `a_page_that_reaches_beyond_a_tentative_time_is_stale`.
