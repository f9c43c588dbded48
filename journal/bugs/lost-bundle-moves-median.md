# lost-bundle-moves-median

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** 20 sound meters reported every 25 ms, and 2 were stuck at 45 Hz. When the one datagram with the sound meters' first readings of a window was lost, `median_hz` was 45.0 and not `median_partial`, in 9 or 10 of 110 windows.

**Cause:** only a meter's first reading enters the median, but every device was counted as being in it. The two stuck meters also had the weight of 22 in their region.

**Fix:** `median_partial` takes any reading that a faster meter has lost to be its first. The first fix also changed the feeder's weight, which [moved final medians](upgrade-moves-lossy-medians.md).

**Tests:** the case of this name, and `a_meter_whose_first_reading_is_missing_is_not_counted_as_in_the_median`.
