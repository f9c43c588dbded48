# tentative-restore-cuts-pages

**Open.** Not reached.

**Found by** a review of the fixes.

**Showed:** restored coordinators started 8 s before the other nodes, one gateway had lost its disk, and the operator resumed before any device was heard. Pages lacked
the acked readings since the backup, with `next: null` and `stale: false`. Nothing is lost, and it ends when a device is heard.

**Cause,** by reading: `aggregator/src/http/readings.rs` ends a range just after cluster time, which then lies before saved readings. Nothing marks that cut after the resume.

**Not tried:** marking a page that is cut while the time is tentative.

**Test:** `tentative_restore_cuts_pages` in `audit/known/clusters.py`.
