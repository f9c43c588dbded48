# enrolment-409-while-pair-away

**Showed:** while a feeder's two gateways were cut off, a move got 409 for good under its `Idempotency-Key`, so a client that retries on 503 gave up.

**Found by** the outside check.

**Cause:** the refusal was a request for force, and was remembered as the order's outcome.

**Fix:** the enrolment leaves the queue with no outcome, and its rows stay. Those who wait for it then get 503, and the same request is tried anew.

**Tests:** `an_enrolment_that_was_put_off_is_tried_anew_under_its_id`.
