# restore-beside-cut-off-gateways-short-unmarked

**Found by** a tester of the operator's tools.

**Showed:** after a restore [beside a cut-off majority](files-of-cut-off-majority-lost-after-restore.md), new windows and pages lacked what the far gateways went on acking, and were not `stale`.

**Cause:** the doubt about gateways that had not shown their disks ended at the time of the restore, and two in one site didn't count as a pair.

**Fix:** all time since the backup is `stale` while any two have not been heard since the restore (`aggregator/src/copies.rs` and `region.rs`). One that returns late is read for all that time, until its log is sealed (`coordinator/src/history/inventories.rs`).

**Test:** `after_a_restore_new_windows_are_stale_while_two_gateways_of_one_site_have_not_been_heard`.

**Cost:** after the real loss of a site, every window is `stale` until the operator has removed all but one of its gateways.
