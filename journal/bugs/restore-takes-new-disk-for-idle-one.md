# restore-takes-new-disk-for-idle-one

**Found by** a developer, when the control of [restore-then-second-disk-hides-loss](restore-then-second-disk-hides-loss.md) failed with and without that fix.

**Showed:** a gateway had saved nothing by the backup, and then became one of a feeder's pair. Both lost their disks with the coordinators. After the restore no loss was named, and pages were not `stale`.

**Cause:** an empty log is as long as the backup knew it to be, so it passed for whole.

**Fix:** after a restore, a disk with neither a log nor a memo counts as a lost one (`coordinator/src/history/inventories.rs`). Every gateway that has run has a memo.

**Test:** `gateways_that_had_saved_nothing_by_the_backup_are_a_loss_only_if_their_disks_are_gone`, and that control.

**Cost:** 0.3 wrote no memos. If a restore is the first start after the upgrade, a gateway that has never saved a reading counts as lost, and two of them as a loss.

Two gateways that never held a reading, and come to a restore with new disks, are named as a loss too, though the real holders have everything. A tester showed that.
The others' memos say that the two had saved nothing, but not that they saved nothing after the memos were written. Going by them would bring the silent loss back.
