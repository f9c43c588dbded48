# one-reading-overloads-feeder

Found by a tester of the clients, in 0.5.0.

**Wrong power.** 19 homes draw 38 kW on a feeder of 50 kW, and nothing is ordered. One inverter's meter gives its 400 W of feed-in as -400,000, in its readings and its baseline.
Expected: no order takes the feeder past its limit. Got: all 19 batteries charge in full, and the feeder truly draws 95 kW for all of 30 s. 3 of 3 runs.

Breaks control.md: "no order takes a feeder past 97% of its limit, at the demand that is known". The known demand is false here, but the page admits only that such a device "can get its own feeder limited".

Cause: a reading is valid up to 1 MW, and no device's share of a load is bounded. `set_bounds` in `controller/src/steering/feeder.rs` relieves a feed-in that isn't there.

**Fix:** a power [beyond belief](../belief.md) counts as 0 in a load, and such a report as none. The reading is saved and summed in windows as before.

**Test:** the case, and `figures_beyond_belief_add_nothing_whether_their_device_is_heard_or_silent`.
