# setpoint-retry-forgotten-early

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** after 1,030 other setpoints, the retry of one that had run out acted again.

**Cause:** streams kept 1,024 outcomes, and a date that tied with the last passed.

**Fix:** they keep 4,096, like other orders. A retry that has been forgotten ties with itself, and gets 412.

**Tests:** `a_stream_is_entered_again_after_a_stop_and_its_retries_are_known_as_long_as_any`.
