# undone-move-doubles-readings

**Found by** a tester of the operator's tools, in 0.5.0.

**Showed:** ten devices were moved after a backup, and their last acks were lost as the servers stopped. After the restore, an export had 100 readings twice, once on each feeder.
Those windows are `stale`, and the export needs `--allow-missing`.

**Cause:** the restored roster sends the devices back to their old seats, where they resend what is unacked. A ledger knows only its own feeder.

**Fix:** the memo names each move's old and new seat. After a restore the leader asks every running gateway which windows its ledgers have of the new seats, and tells all of them (`coordinator/src/catalogue/moves.rs`).
The old seat refuses just those readings, as it would for a slot that is taken. Until then, gateways take only live readings.

| Weighed | Why not |
|---|---|
| Refusing the whole undone time, as first planned | It takes in the outage. A restore that lasts ten minutes can double nothing, and would have cost the moved devices their whole backlog |
| Refusing from the move to the end of the logs | It was built, and [dropped the backlog of devices that had been offline](undone-move-drops-backlog.md) |
| Giving no verdict | Devices resend their oldest readings first, and change seats only once those are settled |

**Cost:** three new kinds of message, and up to 300 kB in a memo. Backlogs wait until every gateway has answered or counts as down.

**Left:** [late-pair-doubles-undone-move](late-pair-doubles-undone-move.md).

**Tests:** the case `undone-move-doubles-readings`, and the test in `gateway/src/intake/seats/undone.rs`.
