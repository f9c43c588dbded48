# setpoint-judged-by-old-settings

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** an aggregator that had missed a stop took a setpoint, which acted after the resume. One that had missed a resume refused a setpoint, and ended the running one.

**Cause:** the aggregator looked for obstacles in its own map.

**Fix:** the log does, for dispatches and tests too. An aggregator refuses those two only by a map that is known to be current. For streams it judges only during an upgrade, while the log has format 4.

**Tests:** `a_setpoint_is_judged_once_and_by_the_settings_of_the_log`.
