# false-loss

**Found by** a review of storage, a trial of the operator's tools and stress drills, in 0.3.0.

**Showed:** BOTH COPIES LOST stayed for good with nothing lost: after a restore, after gateways had started without their disks, and when two disks went within 1.4 s.

**Cause and fix:**

- A restored catalogue expected files that retention had deleted since. Gateways and the archive's manifest now remember how far retention had gone, and say so.
- A loss of a log was never withdrawn. A tenure now keeps the logs that had it too, each with its last position. When one comes back, its gateway is a holder again and the loss goes.
  Those windows stay `stale` until the readings have been passed on or sealed.
- A log that later coordinators have had trimmed is not held against what a backup says of it.
- A new copy counted only once its owner had compared again, a round of commits after it had everything. Now the copy says so itself, when its marks equal the last ones
  of that boot of the owner (`gateway/src/gateway/catching_up.rs`).

**Tests:** `a_loss_is_withdrawn_when_either_log_comes_back` and `a_new_copy_that_has_caught_up_outlasts_both_former_holders` in `coordinator/tests/machine/logs.rs`, which use the new types and were not run without the fix.

**Cost:** a loss of unsealed readings keeps its tenures in the catalogue.

## After a merge, or with a damaged block

**Found by** a review of that fix. A loss was not withdrawn once it had been merged with another, beyond the 16 that are kept, or if the log that came back had a damaged block.

**Fix:** only losses of one kind are merged, and they keep their tenures (`core/src/catalogue/losses.rs`). A gateway tells with its inventory where its lost blocks were, if an index knew them all.
It then holds all else that only it has, whether its log has come back or never left, and the loss names just those blocks.

**Tests:** `a_loss_is_withdrawn_also_after_it_has_been_merged_with_others` and `a_log_that_comes_back_with_a_damaged_block_withdraws_all_but_that` in `coordinator/tests/machine/logs.rs`,
`a_loss_of_files_is_withdrawn_also_after_many_others` in `core/tests/catalogue.rs`, and `a_log_tells_where_its_lost_blocks_were_only_if_an_index_knew_them_all` in `store/tests/lineage.rs`.

## In the newest segment

**Found by** the work on [one-bit-in-each-log-false-loss](one-bit-in-each-log-false-loss.md), whose fix needs an index. With one bad bit in each log, every acked reading was served, and 10 minutes were named as lost.

**Cause:** the segment that is being written had no index, so damaged bytes may have been any block. And a feeder's lost blocks were told as one stretch, from the first to the last, which took in those of the other log.

**Fix:** each commit adds its entries to a running index (`store/src/log/running.rs`), which is fsynced once a second. A feeder's holes are told one by one, up to eight.

**What was weighed:** a damaged block's header or neighbours prove nothing, since a backlog puts any window between them, and a wrong guess would hide a loss. Marks that agree say nothing of a block that both logs lack.

**Tests:** `damage_in_the_open_segment_costs_only_its_own_blocks` and the one after it in `store/tests/lineage.rs`, and `of_two_damaged_logs_only_what_both_lack_is_lost`.

**Cost:** a small write with each commit, and an fsync a second. Earlier releases ignore the file.

## What can't be known

**Left at first.** Damage still can't be placed if it is in what was written in the last second before a power cut, in a log's very last block, or in both a block and its entry. The gateway then leaves its whole tenures.
They are named as lost if it had the last copy, and so is whatever the other log has lost. A second fsync before each ack would end the first case alone.
If the second disk goes before the new copy has caught up, the loss is named, even if what it lacked turns out to be nothing that was acked.

**Weighed, and not built:**

| Remedy | Why not |
|---|---|
| The second fsync | It lengthens every commit, and leaves the other two cases |
| Naming only the time that the log was last known to be taking readings of | The damaged block may be of a backlog that began later, whose loss would then be hidden |
| Holding the length of the damaged stretch against the blocks that only the other log has | It could prove that nothing is lost, but needs a new exchange between gateways |

**Test:** `false_loss` in `audit/known/clusters.py`.

**Ended** by saying only what is known. Such a loss is still named, since it may be one, but as `possible`. Only the loss of a sealed file is proven.
