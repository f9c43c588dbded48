# device-sleeps-for-good

**Found by** a review of the coordinators, in 0.3.0.

**Showed:** seed 1082073. After two blackouts and a leap of the clocks, one device never sampled again.

**Cause:** after a step forward, the next slot lay before the start of the device's own clock. `Schedule::local` wrapped to about 2^64,
so `next_wake` was never due.

**Fix:** such a time is the clock's beginning, so it is due at once, and the missed slots are skipped as after any sleep.

**Tests:** `a_clock_that_is_set_forward_by_more_than_the_uptime_keeps_waking`, the steps of an hour in
`no_step_at_any_moment_puts_off_a_sample_or_uses_a_slot_twice`, and the seed.

**Cost:** none. It takes new firmware.
