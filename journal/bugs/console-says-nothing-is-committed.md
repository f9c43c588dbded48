# console-says-nothing-is-committed

Found by an outside test of 0.6.0.

**Showed:** for about 3 s after a booking, "Nothing is committed" stood beside "Done". The dialog had not warned that the reserve can't cover the sale.

**Cause:** the schedule was fetched only on a timer, and previews didn't look at shortfalls.

**Fix:** the page's own change fetches it at once and voids older replies. The preview warns with `SHORT`.

**Test:** `crates/aggregator/console/test/truth.test.js`.
