# missed-stop-unmarked

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** for 1.9 s after a confirmed stop, an aggregator that was cut off showed the fleet as armed, with `settings_stale: false`.

**Cause:** it believed the coordinators' last word for 2 s.

**Fix:** a request that shows settings waits while that word is over 400 ms old, until the next comes or the 2 s have passed. The manual now states those bounds.

**Tests:** `an_aggregator_that_has_just_been_cut_off_does_not_deny_a_stop`.

**It showed again,** 1.8 s after a stop. The wait ended 2 s after the coordinators' last word, but the mark also needs a controller's report to be 2 s old. If every controller had reported later than the coordinators,
answers fell between the two. A request now waits for whichever word the aggregator goes by, until the mark itself shows: `a_request_waits_until_the_doubt_shows_though_the_controllers_were_heard_last`.

**Cost:** when an aggregator loses the coordinators, such requests take up to 1.6 s, once. While it hears only controllers, they may wait for their next reports.

Marking the answer after 400 ms was simpler, but every hiccup would have raised alarms and spoilt the station's points.

**Left:** the 400 ms, since no stop may wait for an aggregator.
