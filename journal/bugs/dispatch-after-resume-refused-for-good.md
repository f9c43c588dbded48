# dispatch-after-resume-refused-for-good

**Found by** a review of the answers, and shown by a tester of devices and clients.

**Showed:** a dispatch right after `resume` or `arm` got 409 for a reserve of 0, and so did each retry with its key.

**Cause:** the current window had ended while the region was stopped.

**Fix:** a dispatch that is beyond the reserve is checked again, against a window that began after it arrived (`aggregator/src/http/dispatch.rs`).

**Test:** `a_dispatch_right_after_an_arming_is_not_refused_for_the_reserve_of_before`, and the tester's case.

**Cost:** such a refusal takes about a second.
