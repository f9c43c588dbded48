# setpoint-lost-to-time-step

**Showed:** a setpoint that succeeded while the time was tentative was gone when devices were heard.

**Cause:** its end was a tentative time plus its length, and the time stepped over it.

**Fix:** the entry that ends a tentative time carries the step, and moves the setpoints and dispatches that were ordered meanwhile (`state/step.rs`).
Orders that were dated before the step and enter the log after it are moved too. No lease is granted until then.

**Tests:** `orders_that_were_given_at_a_tentative_time_last_as_long_as_they_say`.

**Cost:** one more entry before control resumes, and only if orders were given.

**Left:** if the leader of that moment never had the tentative time itself, it knows no step, and the time counts as one more power cut. An enrolment
counts from the tentative window that it prints.
