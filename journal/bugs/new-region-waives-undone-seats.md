# new-region-waives-undone-seats

**Found by** a tester of the fixes to restores, at 502f4050.

**Showed:** two devices were enrolled in a new region after a backup. After the restore, the second file was sent first. Its refusal said only "this would make region 1", and asked for `--force`, as the
first enrolment had. All 22 exported rows of that device then had the other household's power. On a new feeder of an old region, the refusal names the undone enrolment.

**Promise:** readings are stored as sampled (`audit/promises.md`). The guard of [restore-gives-readings-to-wrong-device](restore-gives-readings-to-wrong-device.md) is never heard for a file that makes a region.

**Cause:** `enrol` in `coordinator/src/state/enrolment/mod.rs` returns its first reason for force, and the force then skips `Seatings::check` too. A refusal must name all that the force would override.

**Wrong guess:** that a backup of 0.5.0 would be restored without the guard. It has it, even with a coordinator away.

**Fix:** the refusal names every objection.

**Test:** `the_refusal_of_a_new_region_also_tells_of_the_undone_seats_that_force_would_give_away`.
