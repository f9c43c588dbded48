# restart-forgets-undone-move

**Found by** a tester of the first fix of [undone-move-doubles-readings](undone-move-doubles-readings.md).

**Showed:** a restore undid the move of three devices whose last acks were lost. They stayed offline until every node had been restarted, 15 s after the restore.
Once the move was repeated, an export had 30 of their readings twice, and 36 in a second run. That export needs `--allow-missing`.

**Promise:** an acked reading counts exactly once. The changelog says that "an undone move doubles nothing".

**Cause,** by reading: the leader and the gateways keep the end of the undone time's readings only in memory. A restarted gateway tells where its log ends now.
`UndoneMoves::on_saved_until` in `coordinator/src/catalogue/moves.rs` drops an end that is over 10 s after the restore, and without an end `tell` names no move.

**Wrong guesses:** that an export would show it before the move is repeated. Until then it leaves the other seats' readings out.

**Fix:** that of [undone-move-drops-backlog](undone-move-drops-backlog.md). It needs no end: the memos and the ledgers are on disk, and any leader that reads the memos asks again.

**Test:** the case `restart-forgets-undone-move`.
