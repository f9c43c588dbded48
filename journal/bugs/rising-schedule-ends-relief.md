# rising-schedule-ends-relief

**Found by** an outside test of the fixes after 0.6.0. It is new since 0.6.0.

**Shows:** Three cars of 16 A were held within a feeder's 25 kW. Each charger's `ChargePointMaxProfile` rose from 20 A to 25 A, which holds no such car back. All limits were cleared, and the feeder drew 33.1 kW, or 132%, for 18 s. Chargers on one tariff would do that together.

**Cause:** `Session::on_answer` sends `News::Outdated` at any rise of `Limiter::hidden_rate`. The agent forgets the baseline, logs `its baseline is not known yet`, and leaves the car alone until it has a new one.

**Fix:** The part that caused it is undone, so a limit stays when the schedule rises. Looking anew only if the old schedule held the car back was weighed, and not built: such cars would still be released together, on a feeder in relief.

**Cost:** As in 0.6.0, a car that its schedule held back stays under its limit until the order ends: 9.6 A where 15 A would be due. The Rust test that demanded those 15 A now demands that the limit stays.

**Test:** `audit/cases/homes/rising_schedule_ends_relief.py`.
