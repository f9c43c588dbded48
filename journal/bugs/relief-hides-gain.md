# relief-hides-gain

Found by a tester of the fixes to power and delivery.

**Wrong power.** 30 batteries give 80% of what they claim. One of their two feeders is relieved by 12 kW. A dispatch of -15 kW still adds only -12 kW after 20 s. 3 of 3 runs.
Without the relief it is met, and so is a dispatch of +15 kW beside it.

Breaks control.md: a dispatch is within 5% from 20 s on, for devices that give between 65% and 160% of what they claim.

Cause: `measured_gain` in `controller/src/steering/dispatch.rs` takes the gain from the region's net order. Relief and dispatch nearly cancel in that, and whatever moves against it is taken for reversed meters.

**Fix:** each feeder counts for the gain only with the part of its order that is no relief.

**Tests:** `audit/cases/power/relief_hides_gain.py`, and the Rust test of [weak-relief-counts-as-missed](weak-relief-counts-as-missed.md).
