# restore-then-partner-lost

**Found by** a review of the fixes, by reading.

**Showed:** one log was gone at a restore. Another was checked, and then lost before it had been compared or sealed. No loss was named for feeders that the two may have shared since the backup.

**Cause:** a check ended the doubt of an untracked log, though it had handed nothing on yet.

**Fix:** such a log is the witness of the lost one, as after a torn end (`catalogue/untracked.rs`). Until it has been compared or sealed, the undone time has one copy and is `stale`.

**Test:** `a_log_that_outlives_its_partner_at_a_restore_is_a_loss_if_it_goes_before_it_is_compared`.
