# late-pair-doubles-undone-move

**Found by** the work on [undone-move-doubles-readings](undone-move-doubles-readings.md), whose fix left it.

**Showed:** a restore undid a move, and the new feeder's gateways started only after they had counted as down. An export then had 118 readings twice, once on each seat. The windows were `stale`.

**Cause:** the old seat refused only the readings that a running gateway had on the new one. It took silence for "none".

**Fix:** the leader also names the moved devices' seats, and says in each round whether a gateway of the undone time has yet to answer. Until then, those seats' readings from before the restore get no verdict.

**Cost:** while such a gateway is neither started nor removed, the moved devices' backlogs wait, and are forgotten unacked after 10 minutes. That had been the reason against it. But late or refused is allowed, and counted twice is not.

**Left:** [many-undone-moves-double-readings](many-undone-moves-double-readings.md).

**Test:** the case `late-pair-doubles-undone-move`, which fails without the fix.
