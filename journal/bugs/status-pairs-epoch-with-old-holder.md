# status-pairs-epoch-with-old-holder

**Showed:** the outside check, once. 130 ms after a handover, `/v1/status` gave the new epoch with the former controller.

**Cause:** the epoch was the higher of the lease's and the newest command's, and the controller was always the lease's.

**Fix:** both come from whichever has the higher epoch.

**Test:** `a_new_epoch_is_shown_with_its_own_holder`.
