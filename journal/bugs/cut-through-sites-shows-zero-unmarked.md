# cut-through-sites-shows-zero-unmarked

**Found by** a tester of the core promises.

**Showed:** one gateway of each site and both aggregators were cut off from the rest. Feeders whose owner and copy were on their side had 0 readings and were not `stale`, while two other gateways acked them.

**Cause:** [the earlier fix](cut-off-site-shows-zero-unmarked.md) took a pair that is heard in two sites to be in touch with the coordinators. That holds only for a cut between sites.

**Fix:** the exception is gone (`aggregator/src/cut.rs`). While most coordinators have not confirmed the map for a second, and two gateways are unheard, every feeder may have moved.

**Test:** `feeders_may_have_moved_to_two_unheard_gateways_though_one_is_heard_in_every_site`, and the tester's case.

**Cost:** while most coordinators and two gateways are down, every feeder's recent windows are `stale`. Before, those with a pair that was heard in two sites were not.
