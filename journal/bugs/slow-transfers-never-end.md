# slow-transfers-never-end

**Showed:** by reading, a snapshot or an upload on a slow link started over for ever. With a link of 1 Mbit/s, an emptied coordinator had not caught up on 3 MB
after 15 MB, and a restarted relay's link stayed full.

**Found by** a review of the coordinators and the archive; the rest by a run with `tc`.

**Cause:** chunks and parts had a fixed size and a fixed time, and each repeat queued behind its original. A new snapshot dropped the entries that the receiver
of the last needed next. Nodes repeat a question for seat tables every 150 ms, and each got its answer.

**Fix:** snapshots and large entries go in pieces that fit the link's speed, and a transfer goes on where it broke off (`raft/transfer.rs`). The size also
shrinks when a call that was sent whole is slow. The leader takes no snapshot while it sends one, for up to 50,000 entries. A link's queue holds a large message
only once, and a node waits longer for tables after each repeat. An upload's patience doubles after each try that runs out.

**Tests:** three in `raft/transfer/tests.rs`, `a_snapshot_that_is_slower_than_the_log_is_sent_only_once`, `a_large_message_waits_only_once` and
`an_upload_that_is_too_slow_gets_longer_at_each_try`.
