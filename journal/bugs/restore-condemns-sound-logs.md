# restore-condemns-sound-logs

**Found by** a tester of the operator's tools, as `no_copy` after a restore. Following that lead showed the advice.

**Showed:** the coordinators were restored from an old backup 8 s before the rest, and no device was heard. Every gateway logged "start on an empty folder", though its log was sound. That would have lost all readings.

**Cause:** the tentative time went on from the backup's, so the logs looked like those of a clock that was ahead.

**Fix:** while the time is tentative, the gateway says so, and to keep the folder. Only a sure time condemns a log.

**Test:** `only_a_sure_time_condemns_a_log`.

**Left:** its copies still don't count until a device is heard, so `status` shows `no_copy`. Such a log can't be told from one that is ahead, whose files would have the cluster seal time that is yet to come.
