# orders-make-windows-stale

**Found by** the outside check, in three runs of `restores` and `missed-restores`.

**Showed:** while an operator gave eight orders a second, one aggregator marked two windows of one gateway's feeders `gateway_unheard`, for about 100 ms. No node had a fault, and the sums were right.
A control room that sends each region's setpoint in turn gives such runs all day.

**Cause:** each order makes a map. A gateway's word doesn't count as a sign of life while it rests on a newer map than the aggregator's. If the gateway won that race twice in a row, it passed for silent.

**Fix:** with each word, the one before it counts too, if its map has come by then. An aggregator that really lacks maps still marks its windows.

**Test:** `a_run_of_orders_whose_maps_reach_the_gateways_first_makes_nothing_stale`, in `aggregator/src/live/feeds.rs`.
