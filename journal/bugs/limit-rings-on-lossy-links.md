# limit-rings-on-lossy-links

**Found by** a review of the fixes. It came with that of [limit-misses-late-large-device](limit-misses-late-large-device.md), and was never released.

**Showed:** with 5% of the readings lost and one large device, overloads of 5% took a feeder down to -31% of its limit.

**Cause:** while a load lacked a device, an overload never ended. The next counted as seconds old, and its excess was doubled up to 20 times at once.

**Fix:** such a load interrupts the overload. The next starts its own time, and doesn't count as ringing.

**Test:** `lost_readings_beside_a_large_device_do_not_make_a_small_overload_an_old_one`.
