# tentative-restore-backdates-enrolment

**Showed:** after a restore at a tentative time, an enrolment counted from the time of the backup, and changed `final` windows.

**Found by** a review of the coordinators' fixes.

**Cause:** it was dated by cluster time, which then lies inside the published history. The same holds without a restore, if the coordinators were down for long before a power cut.

**Fix:** at a tentative time it is dated after the last reading that the gateways have saved, and is put off while two that may be a pair have not said when that was. Not even `--force`
overrules that. Empty windows may have been published later still. So after a restore, its feeders' windows are `stale` from its start until the time became sure.

**Tests:** `an_enrolment_after_such_a_restore_counts_from_after_the_saved_readings`, `an_enrolment_at_a_tentative_time_waits_for_the_gateways_and_doubts_what_it_may_change`.
