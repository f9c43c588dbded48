# own-check-pauses

**Found by** a review of control, in 0.3.0.

**Showed:** seeds 1034589 and 1087540, in which a device acted the wrong way for just over 300 ms.

**Cause:** the own check ran only with a sample, and samples follow cluster time. A welcome that set the clock back by 180 ms put the
next one 380 ms after the last.

**Fix:** a correction that puts off the next slot by over 5 ms leaves a check at the time at which the slot was due, and one each
window until the slot. A check yields no reading and no vote. The Python device checks whenever 205 ms have passed without a sample.

**Tests:** `no_step_at_any_moment_puts_off_a_sample_or_uses_a_slot_twice`, `a_clock_that_is_set_back_does_not_put_off_the_check` in both
devices, and the two seeds.

**Cost:** one more sample after such a correction. It takes new firmware.
