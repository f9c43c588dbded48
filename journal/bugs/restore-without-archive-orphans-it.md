# restore-without-archive-orphans-it

**Showed:** a cluster was restored with a cluster file from before its archive. When `[archive]` was put back, 27 of 33 files stayed unknown, and the next
manifest left them out.

**Found by** a tester of the operator's tools.

**Cause:** a leader without an archive ended the audit for good.

**Fix:** it puts the audit off, and a leader that has one takes it up again. Aggregators write no record meanwhile. Pages of the time since the backup are
`stale` if the backup has archived files. An aggregator's routine listing no longer ends an audit either.

**Tests:** `a_restore_without_the_archive_takes_over_its_files_once_it_is_back`. It uses the new changes, so only the case was seen to fail before.

**A backup from before the archive.** While neither it nor the configs knew of one, pages lacked the archive's files and were not `stale`. The gateways' [memos](../restore-memos.md) now say that there is one.
Then the time since the backup is `stale`, and the size limit gives up nothing. The test is `an_archive_that_neither_the_backup_nor_the_configs_know_leaves_its_time_in_doubt`.
