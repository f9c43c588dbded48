# fast-meters-take-carried-weight

**Fixed. Found by** a tester of the clients and connectors. A regression from [carried readings](../carried-readings.md).

**Shown.** One feeder has 20 sound meters. Another has 48 sound ones of 4.8 s, and seven that report every 25 ms and show 49.5 Hz.
So 22 of the 29 meters with a new reading agree on 50 Hz. The region's `median_hz` is under 49.9 Hz in 25 of 26 windows, and `median_partial` is false in all of those.

**Promise.** `docs/integrate/api.md`: if over half of the meters with a new reading agree, the median lies among them. It is `median_partial` if under 90% of the devices are in it.

**Cause.** `Totals::meters` in `crates/core/src/totals.rs` counts each device once by scaling a feeder's spread down to `devices`, which includes those with a carried reading.
So the fast meters' 56 readings take the place of the carried ones, and nine meters weigh as 55. `devices_in_median` has the same count.

**Fix.** A spread that leaves carried readings out counts devices, by the window's first slot, and is not scaled up to its readings. If that slot has no new reading, it counts the fewest devices that can have filled the others.
Windows without fast devices, or without carried readings, keep their totals.

**Test.** The case of this name, and `nor_does_it_take_the_weight_of_the_devices_whose_readings_are_carried`. Both are wrong without the fix.
