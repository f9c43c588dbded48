# missed-stop-unmarked

**Open in part.** The case was right with the fix below, and then showed unmarked answers for 1.8 s again. That run was not traced.

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** for 1.9 s after a confirmed stop, an aggregator that was cut off showed the fleet as armed, with `settings_stale: false`.

**Cause:** it believed the coordinators' last word for 2 s.

**Fix:** a request that shows settings waits while that word is over 400 ms old, until the next comes or the 2 s have passed. The manual now states those bounds.

**Tests:** `an_aggregator_that_has_just_been_cut_off_does_not_deny_a_stop`.

**Cost:** when an aggregator loses the coordinators, such requests take up to 1.6 s, once.

Marking the answer after 400 ms was simpler, but every hiccup would have raised alarms and spoilt the station's points.

**Left:** the 400 ms, since no stop may wait for an aggregator. One that has long heard only the controllers still believes their last reports for 2 s.
