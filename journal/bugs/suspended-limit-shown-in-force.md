# suspended-limit-shown-in-force

**Fixed. Found by** a tester of the console.

**Shows:** with its region disarmed or the fleet stopped, a feeder's limit is still listed as 120 kW while the feeder carries 297. The dialog doesn't say that it releases a feeder that is being held, and `status` says nothing of the limit.
The droop's row stays unmarked under a stop or a schedule too.

**Cause:** `standing.js` marks only setpoints and dispatches as suspended.

**Fix:** `suspension` in `consequences.js` says what keeps any kind of order from acting, and rows and dialogs both use it. The dialogs of a stop and a disarming name the feeders that they release.

**Tests:** `crates/aggregator/console/test/wording.test.js`.
