# averaging-meters-refute-true-ffr

Found by a tester of the fixes to power and delivery.

**Wrong power.** The grid truly dips to 49.58 Hz for 0.7 s, and then stays at 49.8 Hz. 12 of 40 meters show the mean of the last second.
The region gives 44 to 48 kW of the 60 kW of FFR that it has sold, for all of 15 s. 2 of 2 runs.

Breaks products.md: FFR holds while the frequency recovers. By protocol.md, a meter that averages drops a right response only "until it shows the change". It came with the fix of [false-ffr-holds](false-ffr-holds.md).

Cause: such a meter's first two samples contradict the hold. `Held::Refuted` in `device/src/orders.rs` then ends only at a sample within 50 mHz of the trigger. The mean falls by about 300 mHz, but not that far.

**Fix:** any sample below 49.95 Hz accepts the hold. No meter may be off by more, so it proves a fall.

**Cost:** a false hold is given if the grid is that low anyway, as it was in 0.5.0.

**Tests:** `a_held_response_is_not_given_once_the_meter_has_refuted_its_event`, and `audit/cases/power/averaging_meters_refute_true_ffr.py`.
