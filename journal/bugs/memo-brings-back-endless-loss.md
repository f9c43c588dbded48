# memo-brings-back-endless-loss

**Found by** a review of the [memos](../restore-memos.md).

**Showed:** after a restore at a tentative time that named a loss, a gateway's restart added that loss again, with no end. Every later page was `stale`.

**Cause:** the memo of the tentative history lay in the undone time, and passed for that of an undone history.

**Fix:** a history that began after the backup's end, and that the log has, is not recalled. A recalled loss without an end gets that of the undone time.

**Test:** `the_memo_of_a_tentative_restore_brings_back_no_loss_once_that_is_dated`.
