# late-pair-doubles-undone-move

**Open. Found by** the work on [undone-move-doubles-readings](undone-move-doubles-readings.md), whose fix leaves it.

**Shows,** by reading: a restore undoes a move, within 10 minutes of the stop, and the new feeder's gateways start only after they have counted as down. The moved devices' last unacked readings are then saved on both seats.
So are those of moves beyond the newest 16,384. The windows are `stale`.

**Cause:** the old seat refuses only the readings that a running gateway has on the new one.

**Weighed:** refusing on suspicion [drops valid readings](undone-move-drops-backlog.md). So does holding the backlog until all are heard, if one is gone for good. Marking the later copy `late` was not tried.

**Test:** none.
