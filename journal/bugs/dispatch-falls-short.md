# dispatch-falls-short

**Found by** a review of control, in 0.3.0.

**Seen.** A dispatch gave half once the reserve had shrunk, 48% at saturation, and 4% after a takeover.

**Cause.** The divisor was floored at half of the first reserve. The offset was clipped to what the droop left, and a change of the split waited for a renewal. An aggregator that heard no commands reported all delivery as excess. The cause that all of them share, and the design, are in [steering.md](../steering.md).

**Fix.** The floor and the clip are gone, and a change of the response or the offset is sent at once. Controllers compare delivery with their own record of the orders, which the holder shares. An offset too small for its steps alternates between two.

**Tests.** `the_rest_make_up_for_devices_that_are_off_or_get_no_commands`, `devices_that_overrule_keep_a_dispatch_that_the_droop_has_saturated`, `a_takeover_while_it_converges_makes_no_step`, `a_response_that_changes_beside_a_large_offset_does_not_wait_for_a_renewal`. The model in `crates/controller/tests/steering` drives the new interface, so its tests were not run against the old code. The cases on real clusters that first showed the bug fail on 0.3.0, and pass now.

**Cost, and what is left.** Devices that lose power are made up for after 10 s, since a gateway's failover looks the same at first.
