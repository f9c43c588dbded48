# dispatch-point-wrong

**Open.** Found by a tester of the products, in 0.5.0.

**Wrong answer.** A sale cuts a dispatch of 0.1 MW down to 0.02. `dispatch_mw` says 0.1, of good quality, and `clamped` is off. In a test that asks nothing, it says 0.06, the capacity. 3 of 3 runs.
It also said 0.1 at 0.005 MW into a ramp, and in a disarmed region.

Breaks iec104.md: "The setpoint in force, from any source and after clamping, or 0".

Cause: `Picture::measure` (`iec104/src/picture.rs`) uses the order's `power_w`, and `aggregator/src/query/status.rs` sets `clamped_to_w` only for streams.

**Test:** `audit/cases/answers/dispatch_point_wrong.py`.
