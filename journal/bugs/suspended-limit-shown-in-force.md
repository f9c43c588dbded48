# suspended-limit-shown-in-force

**Open. Found by** a tester of the console.

**Shows:** with its region disarmed or the fleet stopped, a feeder's limit is still listed as 120 kW while the feeder carries 297. The dialog doesn't say that it releases a feeder that is being held, and `status` says nothing of the limit.
The droop's row stays unmarked under a stop or a schedule too.

**Cause:** `standing.js` marks only setpoints and dispatches as suspended.

**Test:** the limit's row, in `crates/aggregator/console/test/known.test.js`.
