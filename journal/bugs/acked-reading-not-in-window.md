# acked-reading-not-in-window

**Open.** Found by a tester of orders and the record of clients, in 0.5.0.

**Wrong answer.** Ask for a window just after a device has got its ack. With no fault, 21 of 48 windows lacked the reading and were not `stale`, up to 134 ms after the ack. As a cut from the gateways began, it was up to 235 ms.

Promise: api.md, "A window that is neither `stale` nor `final` has every acked reading". It names no delay.

Cause: `gateway/src/live/publisher.rs`, `tick`, sends totals ten times a second, and acks don't wait for it. `certainty` knows nothing of what is on its way.

**Test:** `audit/cases/saved/acked_reading_not_in_window.py`.
