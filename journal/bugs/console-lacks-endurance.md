# console-lacks-endurance

Found by an outside test of 0.6.0.

**Showed:** the page had no endurance, although the manual says that it shows the status.

**Cause:** nothing drew it.

**Fix:** a tile has that of the chosen region, or the least of all.

**Test:** `crates/aggregator/console/test/truth.test.js`.
