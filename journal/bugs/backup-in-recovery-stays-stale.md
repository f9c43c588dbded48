# backup-in-recovery-stays-stale

**Fixed. Found by** seed 3550 of the [stories](../stories.md). It has not been shown on real processes.

**Showed:** a backup was taken while a restore still waited for its roster, and was then restored itself. After a resume and an enrolment, the first restore's undone time stayed `stale` for good, though no reading was lost.

**Cause:** a resume accepts only the last undone time. The earlier one stayed unsettled, so an enrolment within a day counted as the repeat of an undone one. The same held if the first recovery had ended in doubt, and the backup came before its resume.

**Fix:** once the last time is accepted, the leader settles those of the earlier restores that no resume had followed, by the audit log. It uses an entry that 0.6.0 has. A doubt for good, as of a lost roster, stays.

**Cost:** none.

**Tests:** `a_resume_also_settles_the_time_of_a_restore_that_the_backup_had_not_resumed`, and the seed.
