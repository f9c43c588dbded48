# stale-nodes-vouch

**Found by** a review of the coordinators, in 0.3.0.

**Showed:** a stale coordinator and an emptied one elected a leader, and a confirmed stop was lost.

**Cause:** any running node with any map let a bare majority go on, though it was as stale as its coordinator.

**Fix:** only logs that are whole and no copies count towards a majority (`raft/guard.rs`). A disk that stopped earlier than the others counts only if
the newest log has that coordinator as down, and nodes have run since.

**Tests:** `a_stale_coordinator_and_its_nodes_do_not_vouch_for_an_emptied_one`, `no_node_vouches_for_a_disk_that_has_lost_entries`,
`a_disk_that_stopped_early_counts_only_if_the_others_saw_it_go`.

**Cost:** with one of three coordinators down, a second one that returns with a bad disk waits for it, or for a restore. In `drills/field/coordinators-away.toml` control is back 6 s later for that.
One older test stopped the
third coordinator before the emptied one had caught up, and now waits for that.

**Left:** a snapshot of a whole disk, of a coordinator that the stale one knows as down, passes while no node that has had a later map is heard. Every gateway and aggregator now counts as such a node too, and so does the archive.
[Devices can't serve as one](rollback-unnoticed.md).

**No fix exists** that keeps a majority enough. Take A, B and C. In one run A goes down, C is lost later, and A returns with its true disk: B's log has every order, and the two should serve. In
the other, A returned while B was cut off, confirmed a stop with C, and is then put back to that same disk. A, B and every node that is heard have the same state in both. Only waiting for C tells
them apart, and then a lost site would keep control off after any restart.

`stale_nodes_vouch` in `audit/known/clusters.py` plays the second run, and is expected to fail.

**Ended in 0.5.** The proof shows that the two runs can't be told apart, and not that both must start armed. Such a start now serves, with the stop on.
[stops.md](../stops.md) has the rule, and what it leaves.
