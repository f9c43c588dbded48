# carried-followers-hide-deaf

**Fixed. Found by** a tester of the fix of [carried-meters-end-following](carried-meters-end-following.md), which brought it in. 0.5.0 is right.

**Shows:** of a region's 35 batteries, 20 get no commands. The other 15 follow, and their meters refresh once a second. The region gives 15 kW of a dispatch of 60, and is never `not_following`.
So `RegionNotFollowing` doesn't fire, and by the code the station's `controlled` stays on.

**Promise:** `docs/operate/runbook.md`: the mark comes when under half of the devices follow. `docs/integrate/iec104.md`: `controlled`.

**Cause:** `is_not_following` in `crates/aggregator/src/live/response.rs` counts carried readings among those that follow, but not among those heard. Here that is 15 of 23.

**Fix:** carried readings count on both sides, unless the controller says that no slow meter offers any reserve.

**Test:** the case of this name, which was wrong for its finder on the build before, and `a_region_is_not_called_disobedient_for_readings_that_are_late_or_carried`.
