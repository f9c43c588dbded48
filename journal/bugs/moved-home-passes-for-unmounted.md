# moved-home-passes-for-unmounted

**Found by** a tester who read the fix of [old-copy-under-mount-hides-readings](old-copy-under-mount-hides-readings.md), which caused it.

**Showed:** by reading, a gateway whose folders had been renamed took its mounted disk for absent, and ran beside it until somebody deleted the note.

**Cause:** the note had the mount point's path.

**Fix:** it has the number of levels between the data folder and the mount point. Any mount up to there counts.

**Cost:** none.

**Test:** the case `moved-home-passes-for-unmounted`. It was not played without the fix.

**Since 0.6,** [committed folders](../committed-folders.md) have replaced this fix, and [its tests have changed](../changed-tests/0.6-folders.md).
