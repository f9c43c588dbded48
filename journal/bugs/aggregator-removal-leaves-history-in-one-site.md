# aggregator-removal-leaves-history-in-one-site

**Found by** a tester of the core, and one of the operator's tools.

**Showed:** an aggregator was removed while its neighbour in the site was down. Its region went to both aggregators of the other site, whose loss then took the command log.

**Cause:** sites were checked only when the drain was ordered.

**Fix:** a running aggregator keeps a region while it has the second copy, or the only one outside a site, and one that is away could take that (`placement/aggregators.rs`, `stands_in`).

**Test:** `a_draining_aggregator_keeps_a_region_for_one_that_is_away_if_its_history_would_be_in_one_site`.

**Cost:** such a drain waits for the other, for at most `repair_after_s`.
