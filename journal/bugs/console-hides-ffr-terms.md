# console-hides-ffr-terms

Found by an outside test of 0.6.0.

**Showed:** FFR's trigger and hold showed nowhere, so a correction of them read as two equal sentences.

**Cause:** a sale was named by its product and size alone.

**Fix:** previews and the schedule's panel name them, and previews a sold droop's band too.

**Test:** `crates/aggregator/console/test/truth.test.js`.
