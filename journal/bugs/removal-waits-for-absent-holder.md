# removal-waits-for-absent-holder

**Found by** a tester of the fix of [removal-trusts-unread-archive-object](removal-trusts-unread-archive-object.md), which caused it.

**Showed:** a drained gateway couldn't be removed while the other holder of one of its archived files was down.

**Cause:** the removal wanted a copy on a running gateway, and repair made none while the other holder might return.

**Fix:** repair copies such a file at once (`is_leaving_unread` in `coordinator/src/history/repair.rs`).

**Test:** `a_removal_does_not_wait_for_the_other_holder_of_an_archived_file_to_return`.
