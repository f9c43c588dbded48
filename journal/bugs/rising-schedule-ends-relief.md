# rising-schedule-ends-relief

**Open. Found by** an outside test of the fixes after 0.6.0. It is new since 0.6.0.

**Shows:** Three cars of 16 A were held within a feeder's 25 kW. Each charger's `ChargePointMaxProfile` rose from 20 A to 25 A, which holds no such car back. All limits were cleared, and the feeder drew 33.1 kW, or 132%, for 18 s. Chargers on one tariff would do that together.

**Cause:** `Session::on_answer` sends `News::Outdated` at any rise of `Limiter::hidden_rate`. The agent forgets the baseline, logs `its baseline is not known yet`, and leaves the car alone until it has a new one.

**No fix has been tried.** Look anew only if the old schedule held the car back, and even then keep a limit that is in force.

**Test:** `audit/cases/homes/rising_schedule_ends_relief.py`.
