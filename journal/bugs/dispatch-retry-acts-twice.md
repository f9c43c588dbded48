# dispatch-retry-acts-twice

**Found by** a review of the answers, in 0.3.0.

**Showed:** a retry with the same `Idempotency-Key` put a cleared dispatch back in force.

**Cause:** the id was a hash of the order, which held the reserve of that moment. And the aggregator's own checks could answer 409 to the
retry of an order that was in force.

**Fix:** the reserve is no part of the id. An aggregator's objection to an order with a key goes through the log (`Command::Refuse`), so
whichever came first is the answer to every copy. Asking a coordinator would not do, since it may lag.

**Tests:** `a_retry_gets_the_first_answer_and_changes_nothing` and `an_objection_is_the_outcome_only_if_it_comes_first`. They were not run
against the old code; the case was right afterwards.

**Cost:** such a 409 takes a majority of coordinators, and is 503 without one. A retry can still get 503 while the reserve is unknown.
