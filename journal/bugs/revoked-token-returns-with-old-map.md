# Revoked tokens worked again

**Found by** a tester of the clients, once the aggregators had restarted beside a lagging coordinator. A tester of the operator's tools found `revoked-token-works-after-missed-restore`, on an aggregator that had missed a restore.

**Causes.** The word of all other aggregators was enough, though one that restarts forgets what it has ordered. And revocations were compared by their count, which a restore lowers.

**Fix.** An aggregator's word counts, for itself too, only once most coordinators or most nodes have agreed with it since its start. Reports carry the version of the settings, which rises through a restore, and a digest of the revocations (`access.rs`).

**Tests.** `aggregators_that_have_restarted_do_not_vouch_for_each_other`, `a_revocation_after_a_restore_does_not_pass_for_one_that_the_restore_has_undone`, and the testers' cases, which failed before.

**Most nodes restarted.** A review of the fix (`revoked-token-returns-after-most-nodes-restart`) found that they, too, take a lagging coordinator's map. Each knows the highest version that it has had, and its word doesn't count while its map is older.
The test is `nodes_that_had_a_later_map_before_their_start_vouch_for_nothing`. A node that has lost its disk as well still forgets.

**An aggregator was added.** The same review cut off the site with all aggregators, added one elsewhere, and revoked through that. Aggregators that share one site of several no longer vouch for each other, of tokens or of the roster.
The test is `aggregators_that_share_one_site_of_several_do_not_vouch_for_each_other`. It [can still happen](revoked-token-works-after-aggregator-added.md) if aggregators in two sites are all beyond one cut.

**Cost.** An aggregator that starts while most coordinators and most nodes are away honours no token until one of those majorities is back.
