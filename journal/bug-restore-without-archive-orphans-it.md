# restore-without-archive-orphans-it

**Showed:** a cluster was restored with a cluster file from before its archive. When `[archive]` was put back, 27 of 33 files stayed unknown, and the next
manifest left them out.

**Found by** a tester of the operator's tools.

**Cause:** a leader without an archive ended the audit for good.

**Fix:** it puts the audit off, and a leader that has one takes it up again. Aggregators write no record meanwhile. Pages of the time since the backup are
`stale` if the backup has archived files. An aggregator's routine listing no longer ends an audit either.

**Tests:** `a_restore_without_the_archive_takes_over_its_files_once_it_is_back`. It uses the new changes, so only the case was seen to fail before.

**Left:** while neither the backup nor the configs know of an archive, pages lack its files and are not `stale`.
