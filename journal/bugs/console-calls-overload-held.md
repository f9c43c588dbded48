# console-calls-overload-held

Found by an outside test of 0.6.0.

**Showed:** the banner said "HELD WITHIN LIMIT" of a feeder beside "OVER LIMIT: feeder 2 at 112%", and beside "AT RISK".

**Cause:** it named every feeder that a command limits.

**Fix:** it leaves out those that are over the limit, at risk or unknown.

**Test:** `crates/aggregator/console/test/truth.test.js`.
