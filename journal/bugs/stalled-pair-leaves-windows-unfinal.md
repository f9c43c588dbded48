# stalled-pair-leaves-windows-unfinal

**Found by** a tester of the core.

**Showed:** after the disks of a feeder's owner and copy had hung for 70 s, the windows that passed the horizon meanwhile stayed `stale` or open for up to 10 minutes.

**Cause:** the pair handed over late, so those windows had two tenures with no gateway in common. Only a sealed file can count such time, and nothing made its sealing urgent.

**Fix:** such a tenure does (`history/sealing.rs`, `next_step`).

**Test:** `time_that_no_one_gateway_has_all_of_is_sealed_at_once`.

**Cost:** a shorter period.
