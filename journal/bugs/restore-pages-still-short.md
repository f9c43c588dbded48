# restore-pages-still-short

**Showed:** a tester of the core promises ran the cases of [pages-short-after-restore](pages-short-after-restore.md) again. 101 of 832 acked readings were missing from pages that were not `stale`.

**Cause:** `Copies::may_have_undone` had no caller. It is public, so the compiler didn't say so, and its test had not been run.

**Fix:** `/v1/devices/{id}/readings` asks it. A search for other public functions without a caller found none that a fix depends on.

**Test:** `a_restored_cluster_starts_stopped_and_a_restarted_one_does_not`, and the tester's case.
