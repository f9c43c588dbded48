# new-leader-lacks-memos

**Found by** a tester of the operator's tools.

**Showed:** a cluster of 0.5.0 was restored and resumed, and one device was enrolled during its upgrade. That feeder's windows of the undone time became `stale`. They still were 40 s after the upgrade, and another enrolment did the same to its feeder.

**Cause:** the leader [notes that no enrolment was undone](enrolment-after-restore-spoils-windows.md) once it has seen a memo, and only under format 5. But a gateway hands its memos only to the leader that checks it.
If the coordinators are upgraded after the gateways, that leader is gone. A change of leader between a restore and its `resume` did the same without any upgrade.

**Fix:** while that note is due, a leader asks each gateway whose memos it lacks.

**Left:** until the last coordinator is upgraded, the log can't take the note, so such windows are `stale` meanwhile, as under 0.5.0. See [the format's gate](../format-gate.md).

**Cost:** one more kind of message. If no memo is from before the restore, each new leader gets one inventory from every gateway.

**Test:** `a_leader_that_has_not_read_the_memos_asks_for_them`, which failed while the gateways ignored the question. On real processes of both releases, the marks now end with the upgrade.
