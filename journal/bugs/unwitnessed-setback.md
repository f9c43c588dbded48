# unwitnessed-setback

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** a restore put a gateway on a snapshot from 2 s before a crash, and its partner was removed. 64 of 64 acked readings were gone, all windows were `final`, and the export exited 0. Without the aggregators' disks it was 830 of 830.

**Cause:** a log counted as whole unless a memo or a published count showed otherwise. [Nothing can show](../unwitnessed-setback.md) that a lone log is whole.

**Fix:** if a log is lost unheard after a restore, the time from the other logs' ends to the restore is a `possible` loss (`coordinator/src/recovery/unwitnessed.rs`). It is named when the comparison ends that has kept the time `stale`, so the lost log has 18 minutes or more to return. A gateway that had no feeders, by another node's memo, doesn't count.

**Price:** a restore with a dead gateway names its outage and the second before as a possible loss, though the other disks are sound. Readings that devices resend for the outage are kept, and stay `stale`.

**Left:** a backlog that was acked after the snapshot is dated before it. Only the aggregators' counts show that loss.

**Tests:** the case of this name, `the_time_after_a_lone_folders_end_is_named_with_or_without_a_witness`, and the stories, which play old copies of lost disks again.
