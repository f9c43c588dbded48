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

## A backlog that began after the last record

**Found by** a review of that fix. Its readings are older than the seconds that were marked. While the coordinators have no majority, that can be any backlog of minutes.

**Fix:** a restarted gateway also tells the oldest window among the blocks of its log's last second, and the doubt reaches back to that.

**Tests:** `a_backlog_that_only_the_end_of_a_log_tells_of_is_doubted_too` in `coordinator/tests/machine/logs.rs`, and `the_end_of_a_log_tells_of_a_backlog_that_was_still_going_on` in `store/tests/lineage.rs`.

## A segment that ends early at a block

A disk may drop a segment's last commits and keep their entries in the [running index](false-loss.md#in-the-newest-segment). Such a log now counts as torn.
The test is `a_segment_that_has_lost_whole_commits_is_torn_if_the_running_index_has_them` in `store/tests/lineage.rs`.

## A backlog that lies wholly in the dropped end of one log

**Showed:** a blackout just after a backlog's first ack took 0.3 s of one log, and the other holder stayed away. In 4 of 6 runs a page lacked every acked reading of it, and was not `stale`.

**Cause:** nothing shows such a backlog unless the coordinators have recorded it, which takes a few hundred milliseconds.

**Fix:** acks for windows over 3 s old wait for 1 s, unless both logs have been reporting a backlog that reaches as far for that long (`gateway/src/backlogs.rs`). Acks of live readings are other frames, and don't wait.
Nothing waits for a coordinator's answer, so saving still needs none. In 6 of 6 runs the readings were then on the disk or marked.

**Test:** `only_the_first_second_of_a_backlog_waits_for_its_acks`.

**Cost:** a backlog's first acks come 1 s later, and devices send those readings again meanwhile. On crowded cores, 60,000 devices drained an outage of 10 s in 5.9 and 7.0 s, against 4.2 s twice before.
`drills/full-link` took 10.8 s against 10.2, and `storm.toml` at a quarter of its size drained within 2 s. It was not run at full size.

## What stays open

**Both logs drop their last commits,** with their entries in the running indexes. No fix exists. Compare a run in which the power fails just before a commit with one in which the commit is fsynced and acked, the power fails, and both disks drop it. Every disk of the cluster then holds the same bytes,
unless a third one was written before the ack, and devices have forgotten what was acked. So a loss is named after both runs or after neither. Naming it would make every honest blackout a loss.
A third fsync before each ack only moves the limit to three disks that lie, and saving would then need a third machine.

**The same backlog while no majority of coordinators records it within that second.** Then only the end of the log can tell of it, and a disk that drops over 1 s takes that too. The readings are not lost, and show when the other holder returns.
Acking no backlog without a majority would end saving. Marking ten minutes `stale` whenever a restarted log's witness is away would spoil them after every honest blackout that one holder outlasts.

**Whose blocks were torn off.** A loss names all feeders of the two gateways. The drills' judge demanded the very feeders, and now allows that for two gateways that were damaged together.
An honest power cut that tears the unfinished commits of both leaves the same bytes as two disks that drop acked ones, so it is named too.

**The proof was checked again for 0.5, and holds.** Its two runs leave the same bytes on every server's disk, and devices keep no record of their acks. So the promises state the assumption that a disk keeps what it has fsynced. The marks stay, except on windows that have every reading. If an aggregator had saved a higher count than the sealed files give, `history_unsealed_readings` now shows that.
