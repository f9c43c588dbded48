# one-link-stalls-recovery

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** after a restore, the link between the leader and one gateway of three was dead. Nothing was saved for the 60 s watched, while `status` said that the gateways were handing the roster back.

**Cause:** the leader waited for every node that the map had as up. The map follows the majority, which heard that gateway.

**Fix:** the recovery goes by what the leader itself hears, for gateways and aggregators alike. `status` shows the leader's advice. Acks return after 3 s.

**Tests:** the case of this name, and `a_gateway_that_only_the_leader_does_not_hear_counts_as_away`.
