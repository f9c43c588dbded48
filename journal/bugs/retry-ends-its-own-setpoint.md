# retry-ends-its-own-setpoint

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** the retry of a confirmed setpoint arrived during a manual one, got 409, and ended its own order.

**Cause:** the aggregator looked for an obstacle before anyone looked for an earlier outcome.

**Fix:** the log judges: first the outcome, then the date, then obstacles.

**Tests:** `a_setpoint_is_judged_once_and_by_the_settings_of_the_log`.
