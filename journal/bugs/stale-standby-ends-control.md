# stale-standby-ends-control

**Found by** a tester of the control loop. A standby lost its TCP links to the coordinators, and missed an order. When the holder's links to the relays then lost packets, the region had no commands for good.

**Cause.** The standby told its full points, so the holder let its lease go. The coordinators refused the standby for its old settings.

**Fix.** A controller that fails to fetch a newer map tells no points, and is marked as down. [The design](../leases-by-region.md) has the options and the cost.

**Test.** `a_standby_that_gets_no_maps_drives_out_no_holder_and_counts_as_down` in `rig/deterministic/tests/successors.rs`.
