# upgrade-reopens-old-node-changes

**Found by** a review of the fix of [revoked-token-works-after-nodes-change](revoked-token-works-after-nodes-change.md), which caused it.

**Showed:** the founding aggregators had been replaced under 0.3, and one of the present ones stayed down at the upgrade. Enrolments and revocations got 503 until it ran or was removed. So they did after
[ended drains](ended-drains-block-enrolment.md) and a restart of the coordinators.

**Cause:** every change of nodes in the audit log counted as unseen until each aggregator had been heard since.

**Fix:** the leader also closes those that no aggregator can have missed (`coordinator/src/node_changes.rs`, `newly_known`). The upgrade restarts every aggregator, and none keeps a map, so all changes of 0.3 are among them.
So are ended drains, which change nothing. It takes an entry of its own, so replicas with different snapshots still agree.

**Tests:** `nor_do_nodes_that_were_added_before_the_upgrade` and `nor_do_those_drains_once_the_coordinators_have_restarted` in `coordinator/tests/machine/enrolment.rs`.

**Cost:** none.

**Left:** if nodes really change while an aggregator is away, and a coordinator then restarts, it counts each addition since as a move to another machine. Its refusal is safe, and ends once that aggregator runs or is removed.
