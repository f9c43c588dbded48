# limit-dropped

**Found by** a review of control, in 0.3.0.

**Seen.** Relief ended for devices that overrule, at a controller's return home, without an aggregator, and when under a tenth of a feeder was heard.

**Cause.** A limit was listed only if it bound the followers. A standby went by orders that it imagined. Nothing got loads to a holder that was cut off. A capped scale was believed. The cause that all of them share, and the design, are in [steering.md](../steering.md).

**Fix.** A limit is listed if it binds either group. The holder tells the standbys every order. Controllers pass loads on to one that lacks them. A load is scaled up to the most devices heard of late, and a few devices can only tighten the bounds.

I first made a holder without loads give up its lease. Seeds 24 and 112 of the simulation showed that takeover a second after a fault that costs nothing otherwise, so the loads travel and the lease stays.

**Tests.** `devices_that_overrule_keep_their_relief`, `a_change_of_holder_keeps_the_relief_even_if_the_successor_has_just_started_or_hears_no_loads`, `relief_goes_on_while_few_or_none_are_heard`, and on a real cluster `a_holder_that_hears_no_aggregator_limits_a_feeder_and_stopped_devices_do_not_follow`. The model in `crates/controller/tests/steering` drives the new interface, so its tests were not run against the old code. The cases on real clusters that first showed the bug fail on 0.3.0, and pass now.

**Cost, and what is left.** An unheard feeder keeps its bounds for 100 s, or while its devices vote, where it was 10 s. Devices that are off still count as drawing the mean, which errs towards relief.
