# stale-holder-curtails-feeder

**Found by** a tester of the control loop. The holder lost its TCP links to the coordinators, and 20 homes were moved to a feeder of 20. They stayed curtailed to the old default limit, though a sound standby ran.

**Cause.** Nothing made a holder give way for an old roster.

**Fix.** A holder that has failed for 1 s to fetch a newer map tells no points, and so hands over. If no controller has that map, it goes on by the old one. [The design](../leases-by-region.md) has the options and the cost.

**Test.** `a_holder_that_gets_no_maps_hands_over_though_no_order_is_given` in `rig/deterministic/tests/successors.rs`.
