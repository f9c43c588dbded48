# refused-schedule-acts-on-retry

**Fixed.** A tester of the clients saw it once, in 0.5.0.

**Showed:** a schedule got 400, since its region didn't exist. After an enrolment, a retry with the same `Idempotency-Key` was booked.

**Cause:** the aggregator refused bad rows by itself, so the request had no outcome in the log. But whether a row is bad also depends on the time and the regions.

**Fix:** rows that could be booked at some time give the request its id, and the log remembers the refusal.

**Test:** the case of this name, which is wrong on the build before.
