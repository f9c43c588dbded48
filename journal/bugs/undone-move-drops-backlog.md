# undone-move-drops-backlog

A regression from the fix of [undone-move-doubles-readings](undone-move-doubles-readings.md).

**Found by** a tester of that fix.

**Showed:** three devices were moved after a backup. They had been without a link for 12 s when the servers stopped. After the restore, all 176 readings of their backlog were refused as invalid, and the devices dropped them.
No gateway had any of them, and none had been acked. Their pages are `stale`. Release 0.5.0 saves them all.

**Promise:** protocol.md has a device keep a reading for 10 minutes, and gives this refusal only for a value out of range, or a slot that has another reading.

**Cause:** `Elsewhere::may_have` in `gateway/src/intake/seats/undone.rs` holds for every window from the move to the end of the logs, and `admission.rs` then refuses.
The fix counts that as a cost of about a second. But it takes the whole backlog, of up to ten minutes, and an outage that ends in a restore is likely to leave one.

**Wrong guesses:** none.

**Fix:** the guess is gone. The gateways [are asked](undone-move-doubles-readings.md) which readings the new seat has, and only those are refused.

**Test:** the case `undone-move-drops-backlog`.
