# dispatch-point-wrong

Found by a tester of the products, in 0.5.0.

**Wrong answer.** A sale cuts a dispatch of 0.1 MW down to 0.02. `dispatch_mw` says 0.1, of good quality, and `clamped` is off. In a test that asks nothing, it says 0.06, the capacity. 3 of 3 runs.
It also said 0.1 at 0.005 MW into a ramp, and in a disarmed region.

Breaks iec104.md: "The setpoint in force, from any source and after clamping, or 0".

Cause: `Picture::measure` (`iec104/src/picture.rs`) uses the order's `power_w`, and `aggregator/src/query/status.rs` sets `clamped_to_w` only for streams.

**Test:** `audit/cases/answers/dispatch_point_wrong.py`.

**Fix:** the API's `dispatch` has `asked_w`, from the same `Dispatch::asked_within` that the controller steers by, and the point shows that. `clamped_to_w` is set for any order that is cut down.
`a_dispatch_shows_what_it_asks_on_its_ramp_under_a_sale_and_in_a_stop` shows it.
