# dispatch-pushes-wrong-way

**Found by** a review of control, in 0.3.0.

**Seen.** After a resume or a reversion, devices were told -400 for +800, as an offset that none can overrule.

**Cause.** The controller divided by the headroom of the devices that followed, which is none during a stop. It floored one side only, so it valued the droop at 0 W and subtracted it. The cause that all of them share, and the design, are in [steering.md](../steering.md).

**Fix.** The offset is now the dispatch alone, over the offered headroom. Reports from a time without commands say nothing of who obeys. Unequal headroom up and down goes into `boost`, which overruling devices drop. The simulator reported "following" under a command that names no class, which hid the case of a stop, and no longer does.

**Tests.** `the_first_orders_after_a_stop_or_a_reversion_are_right`, `it_adds_to_the_droop_in_either_direction_and_is_all_that_overruling_devices_give`. The model in `crates/controller/tests/steering` drives the new interface, so its tests were not run against the old code. The cases on real clusters that first showed the bug fail on 0.3.0, and pass now.

**Cost, and what is left.** `boost` can be non-zero while no feeder is limited.
