# backup-in-recovery-stays-stale

**Open. Found by** seed 3550 of the [stories](../stories.md). It has not been shown on real processes.

**Showed:** a backup was taken while a restore still waited for its roster, and was then restored itself. After a resume and an enrolment, the first restore's undone time stayed `stale` for good, though no reading was lost.

**Cause,** by reading: a resume accepts only the last undone time. The earlier one stays unsettled, so an enrolment within a day counts as the repeat of an undone one.

**Left to try:** the leader could settle the earlier time once the resume has accepted the later.

**Test:** none yet. `nordlicht-deterministic --stories 3550` shows it.
