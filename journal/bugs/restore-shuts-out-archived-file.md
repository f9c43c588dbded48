# restore-shuts-out-archived-file

**Found by** a tester of the operator's tools.

**Showed:** two gateways sealed and archived a short period while the third was down, and then lost their disks with the coordinators. The store answered 20 s after the restore.
The third had sealed its old log with other bounds by then, so the archive's sound file could never be listed. Two thirds of its readings couldn't be read.

**Cause:** sealing didn't wait for the archive's audit to begin.

**Fix:** it waits if two gateways are unheard or have lost their logs (`coordinator/src/history/sealing.rs`). Otherwise some log shows how far the undone sealing had got.

**Test:** `an_old_log_is_not_sealed_before_the_audit_if_those_are_gone_that_may_have_archived_its_time`, and the tester's case.

**Cost:** after such a restore, logs grow until the store answers.
