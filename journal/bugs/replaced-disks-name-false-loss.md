# replaced-disks-name-false-loss

**Found by** the work on [removal-hides-loss-after-restore](removal-hides-loss-after-restore.md), as the cost of that fix.

**Showed:** two gateways got new disks after a backup, one after the other, and nothing was lost. After the restore, all the time since the backup was a possible loss.

**Cause:** a new disk passed only if all readings had had two copies since, and its log was trimmed beyond the backup. Any other counted as lost at the restore, and two such may have been a pair.

**Fix:** the memo also names each gateway's present log. One that has a memo with its own new log was checked by the undone coordinators, and their memo has any loss that came of it.
So the backup's disk counts as one that had left the cluster (`Change::Replaced`), and two of those make no loss. Beside a disk that is gone at the restore, it still makes one.

**Cost:** a new kind of change in format 5.

**Test:** `two_disks_that_were_replaced_since_the_backup_are_a_loss_only_if_they_were_one_before_the_restore`.
