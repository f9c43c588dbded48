# tentative-restore-backdates-enrolment

**Showed:** after a restore at a tentative time, an enrolment counted from the time of the backup, and changed `final` windows.

**Found by** a review of the coordinators' fixes.

**Cause:** it was dated by cluster time, which then lies inside the published history.

**Fix:** it is dated after the last reading that the gateways have saved. The undone time ends there, so the pages of its devices stay `stale` for that time.

**Tests:** `an_enrolment_after_such_a_restore_counts_from_after_the_saved_readings`.

**Left:** new devices that are enrolled before any gateway or device has been heard still count from the backup's time. A move or revocation waits for the
gateways.
