# old-folder-passes-for-refilled

**Fixed. Found by** seed 2435 of the [stories](../stories.md), once nodes started in any order. It has not been shown on real processes.

**Showed:** some seconds after a restore, two gateways went back to the folders that they had left before it. A window then showed 2 of 4 acked readings, unmarked.

**Cause:** a log that is trimmed further than the backup knows counts as whole, if its own memos say that it was refilled. That is meant for the first check after a restore. It also held at later checks, when the catalogue knew that the log was short.

**Fix:** it holds only for a gateway that has not been checked since the restore.

**Test:** that seed.
