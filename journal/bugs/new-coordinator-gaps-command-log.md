# new-coordinator-gaps-command-log

Found by a tester of the operator's tools, in 0.5.0.

**Wrong answer.** Add a coordinator while the standby controller is down. The lease holder runs on.
Expected: no gap. Got: the log has all 36 commands of one epoch, but names a gap of 600 to 800 ms, and `export commands` exits 2.

Promise: the aggregator's README names as gaps only a holder's crash and time without a holder.

Cause: in `aggregator/src/live/recall.rs`, `Signers::idle` proves nothing across a change of voters. `on_recalled` clears the time between two commands of one epoch only for `strangers`, and not for the silent controller.

**Fix:** the time between two commands of one epoch is cleared for every other controller.

**Test:** the case `new-coordinator-gaps-command-log`.
