# refused-setpoint-acts-on-retry

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** a setpoint got 409 under a stop. Its retry after the resume got 200, and moved 30 kW.

**Cause:** the aggregator ordered 0 under another id, so the request's own had no outcome.

**Fix:** the log refuses the setpoint and ends the older one in one entry, under the request's id.

**Tests:** `a_setpoint_is_judged_once_and_by_the_settings_of_the_log`.
