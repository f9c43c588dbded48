# deleted-raft-log

**Found by** a review of the coordinators, in 0.3.0.

**Showed:** a coordinator went on confirming entries into a deleted file.

**Cause:** the writer kept its handle until the next compaction.

**Fix:** after each sync it opens the name again and compares the size and the last bytes. If that fails, it writes the whole file anew before it confirms. The drills'
disk hid deletions of open files, and no longer does.

**Tests:** `a_deleted_log_is_written_again_before_anything_more_is_confirmed`, `a_file_that_was_replaced_by_one_of_the_very_size_to_come_is_written_again`.

**Cost:** one `open` and one short read for each write.
