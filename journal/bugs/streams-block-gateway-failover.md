# streams-block-gateway-failover

**Found by** an outside test of 0.6.0.

**Shows:** each of 60 regions gets a streamed setpoint a second, and the sites are 30 ms apart. 20 s after a gateway's death it still counted as `up`, and none of its 20 devices got acks. At 20 ms apart the failover took 3.5 and 5.9 s.

**Cause:** a plan is void unless the map has just the version that it was made for, and every order makes a new version. With orders more frequent than commits, one was always ahead of the plan in the log.

**Fix:** when only orders have overtaken a plan, the leader dates it anew and proposes it again. It holds other proposals back, in their order, until the plan has taken effect, for at most 2 s. An emergency stop ends that wait.
A plan that rests only on nodes, placements and the roster would be simpler, but that changes the log's rules, and so needs a new format.

**Cost:** orders that meet an overtaken plan wait for about two commits.

**Tests:** the case, and those in `crates/coordinator/src/right_of_way.rs`. The deterministic simulation commits at once, and so can't show it.
