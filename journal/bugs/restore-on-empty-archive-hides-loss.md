# restore-on-empty-archive-hides-loss

**Found by** a tester of the operator's tools.

**Showed:** files had gone to the archive since the backup. The restored cluster's `url` named another folder, or the store had lost its objects. Pages lacked over half of the acked readings, and nothing was `stale` or named as lost.

**Cause:** an archive without a manifest passed for one that had never got a file, whatever the backup and the gateways' memos said.

**Fix:** the audit of an empty archive waits for a gateway's memos, and nothing is uploaded before it ends. If files had gone there, the time since the backup's last file is named as a loss (`archive/src/vacancy.rs`).
That is withdrawn once a manifest from before the restore turns up, and all its files are back.

**Test:** `a_restore_that_finds_the_archive_empty_names_the_time_since_its_backup_until_all_of_it_is_back`.

**Cost:** the loss also takes in files that the gateways still have, since nothing says where the others ended. It stays if the aggregators restart between finding that manifest and taking over its files.
