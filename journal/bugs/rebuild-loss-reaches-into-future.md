# rebuild-loss-reaches-into-future

**Found by** a tester of the operator's tools, by reading.

**Showed:** `rebuild` on a machine whose clock was an hour ahead named the new cluster's first hour as lost.

**Cause:** the loss ended at that machine's time.

**Fix:** the founding cuts it back to cluster time.

**Test:** `the_loss_of_a_rebuild_ends_at_the_founding_though_the_operators_clock_was_ahead`.
