# many-undone-moves-double-readings

**Found by** the work on [late-pair-doubles-undone-move](late-pair-doubles-undone-move.md), whose fix left it.

**Showed:** a restore undid the moves of over 16,384 devices, within 10 minutes of the stop. The last unacked readings of those that moved first were then saved on both seats. The windows were `stale`.

**Cause:** a memo has only the newest 16,384 moves (`MOVES_KEPT`), so the leader asked about no earlier ones.

**Fix:** a full memo says by when the rest had moved. The leader then asks about all seats of the undone time, and unites the windows that the unnamed ones have filled. Every feeder that a device may have left refuses those windows,
but not to a seat that has a reading in one of them from after the moves: its device has stayed.

| Weighed | Why not |
|---|---|
| Holding every seat's backlog while a memo is full | Nothing could end that wait, so the whole fleet would lose its readings of the outage |
| Naming moves by runs of seats | It would pass the case, whose devices are consecutive, and no real file |
| A memo with every move | Gateways save it at each change of the catalogue, and it would only grow |

**Cost:** after such a restore, a device of those feeders that was unheard from the moves to the stop has its backlog of those windows refused. So has a moved one whose move is named. Readings of the outage are not touched.

**Tests:** the case `many-undone-moves-double-readings`, which fails without the fix, and the second test in `gateway/src/intake/seats/undone.rs`.
