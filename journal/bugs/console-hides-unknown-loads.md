# console-hides-unknown-loads

Found by an outside test of 0.6.0.

**Showed:** `LOAD IN DOUBT` and `LOAD UNKNOWN` were in `status`, and never in the console.

**Cause:** the banner knew only two of the four marks.

**Fix:** it raises all four.

**Test:** `crates/aggregator/console/test/truth.test.js`.
