# lowered-schedule-lifts-limit

**Found by** an outside test of the fixes after 0.6.0. It is new since 0.6.0.

**Shows:** Three cars of 16 A were held within a feeder's 25 kW. Every 7 s, load management lowered each `ChargePointMaxProfile` by 1 A, from 32 A to 27 A. The feeder drew up to 33.1 kW, or 132%, for 3 to 8 s of 36.

**Cause:** From reading. `Allowance::behind_own` gives up at any lowering, even one far above the agent's limit. `Limiter::on_look` then clears the profile, and the next must wait for `APART_MS`, which is up to 5 s.

**Fix:** The profile is cleared only if the lowered limit is under the agent's, or has other phases. Otherwise the hidden seconds are lowered with it, so that no later profile allows more.

**Cost:** A new default profile that is under the agent's limit only in the hidden seconds goes unseen, even if its later seconds show a change.

**Test:** `audit/cases/homes/lowered_schedule_lifts_limit.py`.
