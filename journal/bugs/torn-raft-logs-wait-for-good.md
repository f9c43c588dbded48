# torn-raft-logs-wait-for-good

**Showed:** a power cut left the last write of two coordinators with its size and its first sector. The cluster waited for a restore.

**Found by** a review of the coordinators' fixes.

**Cause:** zeros counted as an unfinished write only from a record's first byte, and most logs must now be undamaged.

**Fix:** zeros from a sector's start to the file's end count so too.

**Tests:** `a_last_write_of_which_only_the_first_sectors_arrived_is_torn_and_no_damage`.

**Cost:** last sectors that were fsynced and later zeroed pass for an old disk, and not for a damaged one.
