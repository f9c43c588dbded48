# gain-carries-over-to-other-direction

**Found by** a tester of the core, by reading.

**Showed:** 30 batteries discharge with 68% of what they claim, and charge with all of it. A dispatch of 20 kW was corrected for that. There was no fault.
One of -20 kW that replaced it got -29 kW for 2.7 s. One of -1.5 kW got -2.25 kW for all of the 25 s that were watched. Without the earlier dispatch it is right.

**Promise:** control.md: a dispatch is within "5% from 20 s on. Before that it stays under 140%".

**Cause:** `Dispatcher` in `controller/src/steering/dispatch.rs` has one gain for both directions, and resets it only when there is no dispatch.
A new one is measured after 27 looks in the new direction, and never for an offset under 3%.

**Fix:** the gain starts again from 1 when the dispatch changes its direction.

**Test:** `the_gain_of_one_direction_is_not_taken_for_the_other`, in `crates/controller/tests/steering`, and the case `gain-carries-over-to-other-direction`.
