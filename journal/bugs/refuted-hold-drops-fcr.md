# refuted-hold-drops-fcr

Found by a tester of the fixes to power and delivery.

**Wrong power.** A region has sold 60 kW of FCR-N and 10 kW of FFR. 24 of its 40 meters read 49.5 Hz for a second, which fires FFR. Then the grid truly sinks to 49.85 Hz.
The other 16 devices give none of their 24 kW of FCR-N for all of 20 s, and the region gives 42 kW. 2 of 2 runs.

Breaks products.md: a region gives the sum of what it has sold. It came with the fix of [false-ffr-holds](false-ffr-holds.md).

Cause: under `Held::Refuted` in `device/src/orders.rs`, a device holds its samples against the false frequency, and drops the whole response. A command doesn't say which part is FFR's.

**Fix:** a sample below 49.95 Hz [ends the refusal](averaging-meters-refute-true-ffr.md). The device then gives the whole response, the false FFR included.

**Left:** between 49.95 and 50 Hz such a device still gives none of its FCR-N, which is at most half of it, until the false hold ends. It can't give one part of a response alone.

**Tests:** `a_held_response_is_not_given_once_the_meter_has_refuted_its_event`, and `audit/cases/power/refuted_hold_drops_fcr.py`.
