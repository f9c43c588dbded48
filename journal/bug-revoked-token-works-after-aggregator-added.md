# revoked-token-works-after-aggregator-added

**Found by** a review of the fix of [revoked-token-returns-with-old-map](bug-revoked-token-returns-with-old-map.md).

**Showed:** the site with all aggregators was cut off. The operator added one in another site, and revoked a token through it. That succeeded, and the cut-off ones went on honouring the token.

**Cause:** an aggregator takes the word of all aggregators of its own map (`aggregator/src/access.rs`, `tokens_until`). One that was added beyond the cut is not in it.

**Fix:** aggregators that share one site of several don't vouch for each other. Otherwise an order must reach an aggregator that every other one has in its map. The coordinators tell which those are, from the audit
log and the heartbeats (`coordinator/src/introductions.rs`). Without one, a revocation is saved and answered with 503, and an enrolment is put off.

**Tests:** `aggregators_that_share_one_site_of_several_do_not_vouch_for_each_other`, `a_revocation_has_not_spread_while_only_an_aggregator_has_it_that_the_others_may_not_know`,
`an_aggregator_that_was_added_unknown_to_the_others_is_not_enough_for_an_enrolment`.

**Cost:** the same 503 comes if all aggregators that run were added later, and one has been away since the coordinators started. Removing that one ends it.

**Left:** aggregators that are removed while they are only cut off are not waited for.
