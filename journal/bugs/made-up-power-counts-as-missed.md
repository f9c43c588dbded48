# made-up-power-counts-as-missed

Found by a tester of the products, in 0.5.0.

**Wrong answer.** 50 kW of FCR-N are due in full. 8 of 40 devices report but get no commands, and the others make up for them.
The devices give 50.0 kW. `asked_w` is 62.5 kW, and the schedule is marked as missed. 3 of 3 runs. A stream's setpoint is judged rightly in this case.

Breaks iec104.md: `schedule_missed` means that the region "doesn't give what it has sold". The settlement's `region_asked_mwh` is made from the same `asked_w`.

Cause: `Sums::close` (`aggregator/src/live/balancer/mod.rs`) multiplies the raised activation by all headroom, and `strays` judges by that.

**Test:** `audit/cases/answers/made_up_power_counts_as_missed.py`.

**Fix:** under a schedule, `asked_w` is what the command has logged for its products. See [the verdict](../delivery.md). Windows that were stored before keep their figure.
