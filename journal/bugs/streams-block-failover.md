# streams-block-failover

**Found by** a tester of the reserve products. With a setpoint a second for each of 60 regions, sites 20 ms apart and one coordinator down, takeovers took from 1 s to over 10.

**Cause.** A lease began only on the newest settings. They changed every 17 ms, and a fetch took longer, so the standby was always one behind.

**Fix.** An order is demanded only in its own region, and not while that region is being taken over. [The design](../leases-by-region.md) has the options and the cost.

**Test.** `orders_without_a_pause_delay_no_takeover` in `rig/deterministic/tests/successors.rs`.
