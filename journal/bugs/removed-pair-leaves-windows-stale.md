# removed-pair-leaves-windows-stale

**Found by** a review of the [memos](../restore-memos.md).

**Showed:** after a restore, a drained pair of gateways was removed again. Whole windows stayed `stale` for minutes.

**Cause:** an aggregator waited for one of each former pair to hand over, though both had left the cluster.

**Fix:** it doesn't wait for such a pair. The catalogue says who has its readings, or names their loss.

**Test:** `a_former_pair_is_not_waited_for_once_both_have_left_the_cluster`.
