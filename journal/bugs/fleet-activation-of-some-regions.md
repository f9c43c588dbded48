# fleet-activation-of-some-regions

**Found by** a review of the answers.

**Showed:** the console's chart of the fleet's activation was the mean of only those regions whose commands it had.

**Fix:** it has a gap while a region with devices has no command (`aggregator/console/timeline.js`).

**Test:** `console/test/timeline.test.js`.
