# acked-reading-not-in-window

Found by a tester of orders and the record of clients, in 0.5.0.

**Wrong answer.** Ask for a window just after a device has got its ack. With no fault, 21 of 48 windows lacked the reading and were not `stale`, up to 134 ms after the ack. As a cut from the gateways began, it was up to 235 ms.

Promise: api.md, "A window that is neither `stale` nor `final` has every acked reading". It names no delay.

Cause: `gateway/src/live/publisher.rs`, `tick`, sends totals ten times a second, and acks don't wait for it. `certainty` knows nothing of what is on its way.

**Test:** `audit/cases/saved/acked_reading_not_in_window.py`.

**Fix:** no ack may wait for an aggregator, so the request waits. A query of recent windows is answered once each of the region's gateways has spoken since it arrived, or has been silent for long enough to make them `stale`.
`a_question_about_a_time_range_waits_until_what_was_acked_before_it_is_counted_or_marked` shows it.
There was a second way: while its copy differs, a gateway holds totals back for 1 s before it says so. The request then waits for that too.

A field that says up to when an answer is whole would have cost no time. But every client that checks its acks would have had to learn of it.

**Cost:** a query that reaches into the last ten minutes takes about 0.1 s longer, 1.1 s in a handover, and up to 1.5 s when a gateway falls silent.

**Left:** the current window and live events are for being quick, and don't wait. The manual states their delay.
