# restore-hides-reinstated-readings

**Found by** a review of the [memos](../restore-memos.md).

**Showed:** a device was revoked and reinstated after the backup. After the restore its pages lacked the readings since, and were not `stale`.

**Cause:** a reinstated device gets a new seat, and the memo told only of moves.

**Fix:** a revocation counts too if any seat was given after it. And the pages of a device that the restored roster has as revoked are `stale` wherever an enrolment was undone.
Looking up each revoked device would be exact, and would hold up the planning of failovers after a mass revocation.

**Test:** `an_undone_revocation_reseats_a_device_only_if_a_seat_was_given_after_it`.
