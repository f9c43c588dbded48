# rebuild-misses-objects

**Showed:** with one object deleted and one cut short, `rebuild` said "complete", and pages were empty and not `stale`.

**Cause:** the manifest named no files, so the listing was taken for all that there had been.

**Fix:** format 3 of the archive's records. The manifest names one list for each six hours, with the id, seal and feeders of each file. Lists are named by their
contents, so aggregators share them and only the newest changes. `rebuild` names each object that is missing or has the wrong size, says `NOT COMPLETE`, and exits with 1. The
new cluster has them as a loss, which is withdrawn if they are put back. It opens only objects that no list has. A damaged list is replaced by its objects, with a loss if their count differs.

**Tests:** `a_rebuild_names_what_is_missing_and_takes_back_what_returns`, `one_damaged_record_stops_no_rebuild_and_is_written_again`, and two on an archive that 0.3.0 wrote,
all in `archive/tests/upkeep.rs`. They use new calls, so only the case was seen to fail before. It is right.

**Cost:** a new format. 0.3 can't rebuild from the new records.

**Left:** a manifest of 0.3 has no list, so an object that is gone altogether can't be noticed, and `rebuild` says so.
A flipped bit in a listed object is found by the scrub or the first query, not by `rebuild`.
