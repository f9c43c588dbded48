# restore-forgets-named-loss

**Found by** a review of the restore.

**Showed:** two gateways lost their disks, and the loss was named. Twenty minutes later the coordinators were restored from an earlier backup, and no loss was named.

**Cause:** by then the logs had been trimmed, and a trimmed log is not held against a backup. Only an archive's manifest brought losses back.

**Fix:** the gateways' [memos](../restore-memos.md) have the losses.

**Test:** `a_loss_since_the_backup_stays_named_when_the_logs_no_longer_show_it`.

**Cost:** a recalled loss of sealed files stays if they turn up again, since the restored catalogue never knew which they were.
