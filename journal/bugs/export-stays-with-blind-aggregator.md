# export-stays-with-blind-aggregator

**Found by** an outside test of 0.6.0.

**Showed:** One aggregator was cut from the gateways, and the other was well. An export exited 2, saying that the copies were down or lost.

**Cause:** The client never took a placement for stale.

**Fix:** It takes the placement with the fewest `lacking` feeders.

**Cost:** For a time with a loss, the placement is asked of every aggregator.

**Test:** the case `export-stays-with-blind-aggregator`.
