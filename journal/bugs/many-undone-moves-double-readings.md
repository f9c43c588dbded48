# many-undone-moves-double-readings

**Open.** The fix of [late-pair-doubles-undone-move](late-pair-doubles-undone-move.md) leaves it.

**Shows:** a restore undoes the moves of over 16,384 devices, within 10 minutes of the stop. The last unacked readings of those that moved first are then saved on both seats. The windows are `stale`.

**Cause:** a memo has only the newest 16,384 moves (`MOVES_KEPT`), so the leader asks about no earlier ones.

**Weighed:** holding every seat's backlog while a memo is full. Nothing could end that wait, so the whole fleet would lose its readings of the outage.

**Left to try:** naming moves by runs of seats, or sending the memo in parts.

**Test:** the case `many-undone-moves-double-readings`.
