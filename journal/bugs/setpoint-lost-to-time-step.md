# setpoint-lost-to-time-step

**Found by** a review of the coordinators, in 0.3.0.

**Showed:** a setpoint that succeeded while the time was tentative was gone when devices were heard.

**Cause:** its end was a tentative time plus its length, and the time stepped over it.

**Fix:** the entry that ends a tentative time carries the step, and moves the setpoints and dispatches that were ordered meanwhile (`state/step.rs`).
Orders that were dated before the step and enter the log after it are moved too. No lease is granted until then. A leader that never had the tentative time takes the step by which the wall clock was ahead when that began. The wall clock also gives the length of each further power cut.

**Tests:** `orders_that_were_given_at_a_tentative_time_last_as_long_as_they_say`, `orders_of_a_tentative_time_keep_their_length_through_further_power_cuts`.

**Cost:** one more entry before control resumes, and only if orders were given.

**Left:** an enrolment
counts from the tentative window that it prints.
