# revoked-token-works-after-aggregator-added

**Found by** a review of the fix of [revoked-token-returns-with-old-map](revoked-token-returns-with-old-map.md).

**Showed:** the site with all aggregators was cut off. The operator added one in another site, and revoked a token through it. That succeeded, and the cut-off ones went on honouring the token.

**Cause:** an aggregator takes the word of all aggregators of its own map (`aggregator/src/access.rs`, `tokens_until`). One that was added beyond the cut is not in it.

**Fix:** aggregators that share one site of several don't vouch for each other. Otherwise an order must reach an aggregator that every other one has in its map. That is one case of
[judging by their old maps](revoked-token-works-after-nodes-change.md), which has the tests and the cost. Without such a one, a revocation is saved and answered with 503, and an enrolment is put off.

**Test** of the first part: `aggregators_that_share_one_site_of_several_do_not_vouch_for_each_other`.
