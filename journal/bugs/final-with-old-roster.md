# final-with-old-roster

**Showed:** a tester of the core promises cut an aggregator off from the coordinators, and enrolled two devices on a feeder of one. After 11 minutes it served `final` windows at 100% that were at 33%.

**Cause:** a window takes `enrolled` from the aggregator's roster when it is read, but the doubt about that roster applied only to windows in memory.

**Fix:** any window that ends in the doubted time, or has more devices than are enrolled, is `stale` and not `final`.

**Test:** `no_window_after_an_enrolment_that_was_missed_is_final_or_fresh_even_from_the_disk`, which failed before.
