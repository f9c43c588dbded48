# fast-meters-outvote-median

**Found by** a tester of devices and clients.

**Showed:** 6 of 40 meters were stuck at 45 Hz and reported every 25 ms. The region's `median_hz` was 45, and the sound feeders were named as disagreeing.

**Cause:** the median counted readings, so each of them counted eight times.

**Fix:** a feeder's spread comes from its window's first slot, which every device has once (`Planes` in `core/src/totals.rs`). Feeders and shorter windows are merged by their devices.

**Test:** `a_meter_that_reports_faster_has_no_more_weight_in_a_feeder_a_region_or_a_longer_window`, and the tester's case.

**Cost:** 20 bytes more for each feeder and window in a gateway's memory. A fast device whose first reading of a window is missing has no say in it.

**Left:** within one feeder, windows that earlier releases have stored keep their median. A region's is merged when it is read, so the upgrade corrects it in old windows too, even `final` ones.
