# upgrade-names-false-loss

**Found by** a review of the [memos](../restore-memos.md).

**Showed:** an upgrade named a loss for an earlier restore, after which two gateways had got new disks in turn.

**Cause:** the old log was replayed with a [new doubt](restore-then-partner-lost.md), which the old leader had never ended.

**Fix:** the first leader that keeps memos says so in the log, and the rules that came with them hold only from that entry on. That includes the check of sites at a removal, and the
mark for an enrolment at a tentative time.

**Test:** `entries_from_before_the_memos_are_replayed_without_the_doubts_that_their_leader_never_ended`.
