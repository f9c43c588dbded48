# weak-relief-counts-as-missed

**Open.** Found by a tester of the fixes to power and delivery.

**Wrong answer.** 30 batteries give 80% of what they claim, and one of their two feeders is relieved. A dispatch of 15 kW truly adds 15.0 kW, and is marked as missed. 2 of 2 runs. Without the relief it has no mark.

Breaks power.md: a miss is delivered power, less the relief, that is over 5% off. The fix of [relief-counts-as-missed](relief-counts-as-missed.md) left this part.

Cause: `Steering::reach` works the relief out as the order times the claimed headroom. Weak devices get a higher order, so `verdict_on` in `aggregator/src/live/delivery.rs` takes off a quarter more than they give.

**Test:** `audit/cases/answers/weak_relief_counts_as_missed.py`.
