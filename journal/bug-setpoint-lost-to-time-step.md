# setpoint-lost-to-time-step

**Showed:** a setpoint that succeeded while the time was tentative was gone when devices were heard.

**Cause:** its end was a tentative time plus its length, and the time stepped over it.

**Fix:** the entry that ends a tentative time carries the step, and moves the setpoints and dispatches that were ordered meanwhile (`state/step.rs`).
Orders that were dated before the step and enter the log after it are moved too. No lease is granted until then. A leader that never had the tentative time takes the step by which the wall clock was ahead when that began.

**Tests:** `orders_that_were_given_at_a_tentative_time_last_as_long_as_they_say`, `an_order_of_a_tentative_time_outlasts_a_second_power_cut`.

**Cost:** one more entry before control resumes, and only if orders were given.

**Left:** without a step that was seen, an order ends early by any further power cut that came before it in the same tentative time. An enrolment
counts from the tentative window that it prints.
