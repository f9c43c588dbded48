# rehearsal-pollutes-archive

**Found by** a review of storage, in 0.3.0.

**Showed:** a rebuilt cluster ran beside the real one, which then served 50 of its 50 readings as its own.

**Cause:** any object that fitted a period was adopted, at any time. Both clusters also wrote and deleted the same records.

**Fix:** each founding has records under its own name. Files are adopted only after a restore or rebuild, and only those that the cluster's own manifest lists: no file leaves the gateways before
it is in one. A rebuilt cluster deletes nothing that an older one, still writing, keeps. `rebuild` refuses to choose between two that ran at once, and takes `--founded`. File ids did not have to change.

**Test:** `a_rehearsal_and_the_real_cluster_leave_each_other_alone` in `archive/tests/upkeep.rs`. It uses new calls, so only the case was seen to fail before. It is right.

**Left:** a rehearsal that may write leaves files, which raise `ArchiveUnlisted` until they are deleted or expire.
