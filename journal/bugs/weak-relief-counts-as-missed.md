# weak-relief-counts-as-missed

Found by a tester of the fixes to power and delivery.

**Wrong answer.** 30 batteries give 80% of what they claim, and one of their two feeders is relieved. A dispatch of 15 kW truly adds 15.0 kW, and is marked as missed. 2 of 2 runs. Without the relief it has no mark.

Breaks power.md: a miss is delivered power, less the relief, that is over 5% off. The fix of [relief-counts-as-missed](relief-counts-as-missed.md) left this part.

Cause: `Steering::reach` works the relief out as the order times the claimed headroom. Weak devices get a higher order, so `verdict_on` in `aggregator/src/live/delivery.rs` takes off a quarter more than they give.

**Fix:** what a feeder's load shows to be delivered is split as its order is, into relief and the rest. Claims stand in only for devices that the load doesn't measure.

**Tests:** `audit/cases/answers/weak_relief_counts_as_missed.py`, and `it_adds_to_the_relief_of_weak_or_strong_devices_and_the_aggregators_are_told_the_true_relief`, which was seen to fail without the fix.
