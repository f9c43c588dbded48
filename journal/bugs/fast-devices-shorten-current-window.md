# fast-devices-shorten-current-window

**Found by** a tester of devices and clients.

**Showed:** with devices that report every 25 ms, about every second current window had 14 to 80% of the true `power_w`, at coverage 1.

**Cause:** a window settled early once its devices were counted, which takes one reading of eight.

**Fix:** the further readings must be in too, going by the window before (`is_in` in `aggregator/src/region.rs`).

**Test:** `nor_is_it_current_sooner_when_each_fast_device_has_only_its_first_reading_in`, and the tester's case.

**Cost:** such a region's window becomes current one commit later, and after 700 ms at most.

**Left:** the one window in which devices begin to report faster can still be current before all its readings are in.

**Ended.** Totals now have the eighths of a window that their readings cover, so nothing is guessed from the window before. The test begins with the first fast window.
