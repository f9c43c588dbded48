# revoked-token-works-after-aggregator-added

**Open** for aggregators in two sites. **Found by** a review of the fix of [revoked-token-returns-with-old-map](bug-revoked-token-returns-with-old-map.md).

**Showed:** the site with all aggregators was cut off. The operator added one in another site, and revoked a token through it. That succeeded, and the cut-off ones went on honouring the token.

**Cause:** an aggregator takes the word of all aggregators of its own map (`aggregator/src/access.rs`, `tokens_until`). One that was added beyond the cut is not in it.

**Fix, in part:** aggregators that share one site of several no longer vouch for each other. Its test is `aggregators_that_share_one_site_of_several_do_not_vouch_for_each_other`.

**Left:** aggregators in two sites that are all beyond one cut, with most coordinators and most nodes on its other side. A revocation could wait until an aggregator from before the addition knows of it. That was not tried.

**Test:** `revoked_token_works_after_aggregator_added` in `audit/known/clusters.py`, with five sites.
