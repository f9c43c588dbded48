# retry-with-renewed-token-acts-twice

**Found by** a tester of devices and clients.

**Showed:** a setpoint was given with an `Idempotency-Key`, and cleared. A retry under a new token of the same name put it back in force.

**Cause:** an order's id was made from the token's id.

**Fix:** it is made from the token's name (`aggregator/src/http/calls.rs`).

**Test:** `a_retry_gets_the_first_answer_and_changes_nothing`, and the tester's case.
