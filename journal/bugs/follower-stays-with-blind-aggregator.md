# follower-stays-with-blind-aggregator

**Found by** an outside test of 0.6.0.

**Showed:** One aggregator was cut from the gateways, and the other was well. A new follower delivered 0 of 720 readings in 30 s, without a warning.

**Cause:** The client never took a stock for stale. That one listed no gateway, so the follower asked for nothing.

**Fix:** A stock names the running gateways that its aggregator doesn't hear, and the client's one failover takes the stock that lacks the fewest.

**Cost:** While a gateway is unheard, each stock is asked of every aggregator.

**Test:** the case `follower-stays-with-blind-aggregator`.
