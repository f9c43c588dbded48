# torn-tail-unnoticed

**Found by** the outside check, stress drills and a review of storage, in 0.3.0.

**Showed:** after a blackout, a log without its last 6 s passed for whole while the other holder was away: two copies, and short windows, pages and exports, all unmarked.
If both logs were torn, the loss was never named.

**Cause:** the coordinators recorded a log's length once a minute, and took any log that was that long for whole.

**Fix:** they record it every 2 s. Beyond what they know, a restarted log is unvouched for its last seconds, until the other holder has been compared or has supplemented the period
(`core/src/catalogue/logs.rs`). Those feeders show as on one copy, and those seconds as `stale`. The seconds reach back to the oldest backlog that the gateway was taking.
If the log ended in a torn write and the other holder can't vouch either, they are named as lost. A failed write is cut off again, so that two full disks don't look like that.

**Tests:** four in `coordinator/tests/machine/logs.rs`, and the audit's `supplement-old-disk` and `supplement-torn-disk`. The simulation no longer excuses a short window after a damaged disk,
and excuses a false claim of copies only for rot, until the gateway is back and has scrubbed. For that, a start checks the sizes of the newest sealed files: `a_file_that_was_cut_short_is_not_listed_after_a_start` in `store/tests/mend.rs`.

**Cost:** an entry in the Raft log every 2 s while readings flow. After a blackout from which a holder doesn't return, its feeders stay on one copy, and those seconds `stale`, until it is removed.
An honest power cut that tears the unfinished commits of both holders is named as a loss of some seconds, though nothing acked is gone: the two can't be told apart.

**Left:**

- If both logs lose under 2 s in a blackout, exactly at the end of a commit, no disk has a trace of it. Ruling that out takes a third fsync before each ack.
- A loss names all feeders of the two gateways, since no disk tells whose blocks were torn off. The drills' judge demanded the very feeders, and now allows that for two gateways that were damaged together.
- A backlog that began after the last record, and was torn off, is older than the seconds that are marked.
