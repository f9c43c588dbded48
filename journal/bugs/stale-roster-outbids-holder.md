# stale-roster-outbids-holder

**Found by** a tester of the control loop. A standby lost its TCP links to the coordinators. One device was revoked and a setpoint ordered, and the region had no commands for good.

**Cause.** Points are multiplied by the enrolled devices, so the old roster's 60 outdid the new one's 59. The stale controller then got no lease, and the sound one never claimed it.

**Fix.** A controller that fails to fetch a newer map tells no points. [The design](../leases-by-region.md) has the options and the cost.

**Test.** `a_standby_that_gets_no_maps_drives_out_no_holder_and_counts_as_down` in `rig/deterministic/tests/successors.rs`.
