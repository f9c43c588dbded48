# restore-orphans-archived-period

**Found by** a review of storage, in 0.3.0.

**Showed:** after a restore, a period that had been archived since could not be read, no manifest was written again, and `rebuild` failed on the overlap.

**Cause:** the leader sealed from the backup's `sealed_until`, although the logs were trimmed beyond it. The new files had other bounds, and shut the archived ones out.

**Fix:** time before the highest trim mark, or that the archive's manifest has, is passed over first. A supplement doesn't begin a period in time that is still unaudited. Objects that the
catalogue lacks no longer stop the records. In an archive of 0.3 with such an overlap, `rebuild` keeps the file that was sealed first, and names the other as a loss.

**Tests:** `no_file_is_sealed_of_time_that_the_logs_were_trimmed_for` in `coordinator/tests/machine/sealing.rs`, and `of_an_archive_of_0_3_a_rebuild_names_what_is_damaged_or_overlaps` in
`archive/tests/upkeep.rs`. Only the case was seen to fail before. It is right.

**Cost:** while the store is down after a restore, a gateway that missed such a period can't trim its log.
