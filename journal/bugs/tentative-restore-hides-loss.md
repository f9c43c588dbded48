# tentative-restore-hides-loss

**Showed:** the coordinators were restored 8 s before the other nodes started. The loss of two gateways' disks was named only up to 8 s after the backup.

**Found by** a review of the coordinators' fixes.

**Cause:** with no device heard, the time goes on from the backup's, and the restore took that for its own.

**Fix:** at a tentative time, the undone time has no end. The entry that ends the tentative time gives it one, and extends the losses that were found meanwhile.

**Tests:** `a_restore_at_a_tentative_time_reaches_up_to_the_true_time_once_that_is_known`.
