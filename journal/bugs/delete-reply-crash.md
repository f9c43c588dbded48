# delete-reply-crash

**Found by** a review of the guards, in 0.3.0.

**Showed:** an answer to a deletion that named another key aborted every aggregator.

**Cause:** object_store sent each deletion as the bulk call, and panics on such an answer.

**Fix:** the bulk call is off. A plain `DELETE` has no body to parse, and stores without the bulk call now work too.

**Test:** `a_deletion_does_not_use_the_bulk_call_whose_odd_answer_would_panic` in `archive/src/s3/tests.rs`. It was not run on the old code. The case is right.
