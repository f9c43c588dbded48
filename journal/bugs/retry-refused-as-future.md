# retry-refused-as-future

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** the retry of a confirmed resume got 400 from an aggregator that had just lost the coordinators.

**Cause:** it waited 1 s for the version, and doubted its own map only after 2 s.

**Fix:** it calls a version or a time future only by a map that was the newest after the request arrived, and says 503 otherwise. An earlier outcome comes first.

**Tests:** `an_aggregator_that_has_just_lost_the_coordinators_calls_no_version_future`.
