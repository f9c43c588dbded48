# forced-resume-hides-undone-revocation

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** after a restore, `status` said that only one gateway had the newest roster, and asked for `resume --force`. That roster lacked a confirmed revocation. None of about 100 statuses said so, and the revoked device was acked and obeyed.

**Cause:** both marks and the guard on enrolments needed `restored_to`, which the resume cleared before the recovery had ended.

**Fix:** `roster_lost` follows from the catalogue's doubt alone, and no order lifts it. The guard holds until a resume that comes after the recovery. If a resume has come first, two disks are missing and no memo confirms the roster, the roster counts as lost.

**Price:** the line stays in `status` for as long as readings of that time are kept, like a loss. [Why no order ends it](../restore-in-doubt.md#a-mark-that-no-order-lifts).

**Tests:** the case of this name, and `the_resume_that_forces_a_recovery_lifts_no_doubt`.
