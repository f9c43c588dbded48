# memo-of-rolled-back-start-wins

**Found by** a review of the [memos](../restore-memos.md).

**Showed:** a rollback was noticed late. A gateway's restart then took `stale` off pages that lacked the readings of two forgotten gateways.

**Cause** and **fix:** as for [memo-brings-back-endless-loss](memo-brings-back-endless-loss.md). The memo of the rolled-back start was the newest, and knew nothing.

**Test:** `the_memo_of_a_start_that_has_yet_to_notice_a_rollback_overrules_no_other`.
