# refuted-hold-drops-fcr

Found by a tester of the fixes to power and delivery.

**Wrong power.** A region has sold 60 kW of FCR-N and 10 kW of FFR. 24 of its 40 meters read 49.5 Hz for a second, which fires FFR. Then the grid truly sinks to 49.85 Hz.
The other 16 devices give none of their 24 kW of FCR-N for all of 20 s, and the region gives 42 kW. 2 of 2 runs.

Breaks products.md: a region gives the sum of what it has sold. It came with the fix of [false-ffr-holds](false-ffr-holds.md).

Cause: under `Held::Refuted` in `device/src/orders.rs`, a device holds its samples against the false frequency, and drops the whole response. A command doesn't say which part is FFR's.

**Fix:** a sample below 49.95 Hz [ends the refusal](averaging-meters-refute-true-ffr.md). The device then gives the whole response, the false FFR included.

That left FCR-N out between 49.95 and 50.05 Hz, as another tester found. So a held command now also carries the part of its response that answers the present frequency, and such a device gives that, under its own check.
It travels as a count of roll 0, which no ticket has, so the format is the same and firmware of 0.5.0 ignores it. Putting it into `offset` would have taken it from the device's check.

**Tests:** `a_device_that_has_refuted_a_hold_still_gives_what_answers_the_present_frequency`, which was seen to fail without the second fix, `a_held_command_says_what_the_other_products_ask`,
`a_held_response_is_not_given_once_the_meter_has_refuted_its_event`, and `audit/cases/power/refuted_hold_drops_fcr.py`.
