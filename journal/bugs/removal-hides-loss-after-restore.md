# removal-hides-loss-after-restore

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** after a backup, one holder of a sealed file died and the other got a new disk. After the restore, the dead one was removed without `--force`, and no loss named the 416 acked readings.

**Cause:** a log that was trimmed beyond the backup passed for whole, even on a new disk. That avoids a false loss where disks were replaced and refilled since, but nothing said that this one had been.

**Fix:** the memo names the logs that the gateways had when all readings last had two copies. Only those pass. Any other counts as lost since the backup, and the usual rules do the rest.
I first designed a memo with each lone copy's feeders and times. It would be rewritten all through a repair, and a newer memo would have to take back what an older one had told.

**Test:** `a_disk_that_is_new_since_the_backup_counts_as_whole_only_if_it_was_refilled`.

**Cost:** two disks that were replaced since the backup give a `possible` loss if 0.5.0 wrote their memos, or if repair was not done.
