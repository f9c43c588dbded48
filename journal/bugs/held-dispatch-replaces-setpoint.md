# held-dispatch-replaces-setpoint

**Found by** a tester of the reserve products, in 0.5.0.

**Showed:** a dispatch, a clearing or a manual setpoint with `Given-At` replaced an order that was decided a second later.

**Cause:** only resumes, armings and streams looked at the date, each by a rule of its own.

**Fix:** [one date and one judge](../order-dates.md), for limits, droops, schedules and nodes too.

**Tests:** `no_order_acts_twice_or_after_a_later_one_or_after_its_refusal`, the seeded model in `machine/order_model.rs`.
