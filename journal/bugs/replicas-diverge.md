# replicas-diverge

**Found by** a review of the coordinators and a trial of the operator's tools, in 0.3.0.

**Showed:** removing a coordinator while another lagged or restarted left them with different states under one version.

**Cause:** `RemoveNode` read Raft's voters, which were set only after a whole batch of entries.

**Fix:** they are set at the membership entry (`raft/machine.rs`). A replica that has diverged under 0.3.0 keeps that in its snapshot, and entries of
format 2 are replayed by today's rules from different snapshots. So replicas also compare a checksum of the encoded state after each boot's entry, and
every 500th (`raft/agreement.rs`). The odd one sets its log aside and takes the leader's state.

**Tests:** `every_batching_of_one_log_and_a_snapshot_anywhere_give_the_same_bytes`, `replicas_whose_snapshots_differ_come_to_one_state`,
`a_replica_gives_way_only_if_enough_others_run_for_it_to_catch_up`.

**Cost:** encoding the state once more for each checkpoint, on a thread of its own, and one call a second between coordinators.

**Left:** a differing replica serves for the one or two seconds until it is noticed, and for as long as too few others run to mend it. The majority's
state wins, whether or not it is the one that clients were told of.
