# dispatch-winds-up

**Found by** a review of control, in 0.3.0.

**Seen.** Against feeder limits the offset wound up to twice the dispatch, and a step of the frequency got no response for 2.2 s.

**Cause.** What limits held back was integrated as the devices' shortfall. The cause that all of them share, and the design, are in [steering.md](../steering.md).

**Fix.** Nothing is integrated. Delivery is compared with what each feeder was really told, and only corrects the trust in its devices' word. A dispatch beyond what limits leave would still swallow an opposite response, so it may take only a fifth of the room that the response makes.

**Tests.** `limits_that_hold_it_back_do_not_keep_the_frequency_from_being_answered`. The model in `crates/controller/tests/steering` drives the new interface, so its tests were not run against the old code. The cases on real clusters that first showed the bug fail on 0.3.0, and pass now.

**Cost, and what is left.** While limits hold a dispatch back, an opposite response moves the power by at least four fifths of its size, not all of it.
