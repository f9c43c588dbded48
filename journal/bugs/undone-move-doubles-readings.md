# undone-move-doubles-readings

**Found by** a tester of the operator's tools, in 0.5.0.

**Showed:** ten devices were moved after a backup, and their last acks were lost as the servers stopped. After the restore, an export had 100 readings twice, once on each feeder.
Those windows are `stale`, and the export needs `--allow-missing`.

**Cause:** the restored roster sends the devices back to their old seats, where they resend what is unacked. A ledger knows only its own feeder.

**Fix:** the memo names the seats that were left, and when. After a restore each gateway tells the leader where its log ends, and takes only live readings until it has been checked. By then the leader has told it of the
undone moves (`coordinator/src/catalogue/moves.rs`). On those seats it refuses new readings from the move up to the end of the logs, as it would for a slot that is taken.

| Weighed | Why not |
|---|---|
| Refusing the whole undone time, as first planned | It takes in the outage. A restore that lasts ten minutes can double nothing, and would have cost the moved devices their whole backlog |
| Giving no verdict | Devices resend their oldest readings first, and change seats only once those are settled |
| Asking the other feeder's owner about each reading | Exact, but the memo would need every device's new seat, and that feeder may not exist after the restore |

**Cost:** two new kinds of message, and up to 300 kB in a memo. A moved device's unacked readings from before the stop are refused whether or not the other seat has them. That is usually its last second.

**Left:** [late-pair-doubles-undone-move](late-pair-doubles-undone-move.md).

**Tests:** the case `undone-move-doubles-readings`, and the test in `gateway/src/intake/seats/undone.rs`.
