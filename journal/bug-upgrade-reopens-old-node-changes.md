# upgrade-reopens-old-node-changes

**Open**, as a cost of [judging by old maps](bug-revoked-token-works-after-nodes-change.md). **Found by** a review of that fix.

**Showed:** the founding aggregators had been replaced under 0.3, and one of the present ones stayed down at the upgrade. Enrolments and revocations got 503 until it ran or was removed.

**Cause:** 0.3 didn't record which changes of nodes its aggregators had seen, so all in the audit log count as unseen until each aggregator has been heard once. A restore from a backup of 0.3 is the same.

**Weighed, not built:** closing them in the entry of the upgrade. Replicas that replay that entry would then differ from those whose snapshot already lies after it.

**Way out:** start every aggregator at the upgrade, or remove one that is off for good. The refusal is safe, and a revocation is saved all the same.

**Test:** `known_upgrade_reopens_old_node_changes` in `coordinator/tests/machine/enrolment.rs` plays the other way into it, a [restart after ended drains](bug-ended-drains-block-enrolment.md).
