# setpoint-outlives-later-stop

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** a stream's 30 kW was held up through a stop, a disarming, an arming and a resume, and then acted.

**Cause:** only resumes and armings yielded to a later stop.

**Fix:** every order that asks for power does. See [one date and one judge](../order-dates.md).

**Tests:** `no_order_acts_twice_or_after_a_later_one_or_after_its_refusal`, the seeded model in `machine/order_model.rs`, and `only_what_would_lift_a_later_halt_is_void`.
