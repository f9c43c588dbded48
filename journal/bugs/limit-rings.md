# limit-rings

**Found by** a review of control, in 0.3.0.

**Seen.** A feeder of chargers swung between 68% and 112% of its limit for good. So did large devices without a report.

**Cause.** The loop took every device to follow within 320 ms with a guessed swing, and gave the full order after 900 ms over the limit. The cause that all of them share, and the design, are in [steering.md](../steering.md).

**Fix.** Each class has its own lag and its reported headroom, and devices without a report are measured. No model is right for every device, so a fall of the demand is believed slowly, and more slowly after each relapse. The jump to the full order became a gain that doubles.

**Tests.** `devices_of_any_class_and_speed_settle_whether_or_not_they_report`, `a_steady_demand_gets_a_steady_order_under_any_limit`, `a_feeder_that_can_be_held_is_held_without_oscillating`. The model in `crates/controller/tests/steering` drives the new interface, so its tests were not run against the old code. The cases on real clusters that first showed the bug fail on 0.3.0, and pass now.

**Cost, and what is left.** Relief outlasts its cause: by about a second, and by up to minutes on a feeder that has passed its limit again and again. Batteries with a lag of 20 s swing a few times, under the limit but for 2%, before they settle.

**Later,** the seeded model found a feeder of chargers that rang between 72% and 101%. Its demand had risen just after an order, which passed for a quick lag. Under a limit no
slower lag was believed, and standbys adopt the holder's lags, so nothing mended it. A class may now return to its usual lag under a limit. Of 2,000 seeds, 10 failed before and 1 fails now.
