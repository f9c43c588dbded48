# dropped-fetch-is-published

**Fixed. Found by** the seeded simulation, once a new pair [committed at once](../cheaper-moves.md). It has not shown on real processes.

**Showed:** a window had 12 readings, of which only 10 were on two disks.

**Cause:** a gateway came back with a log that was trimmed into the future, and still owned its feeders. It fetched their readings from the copy. Its log dropped them, but its ledger counted them, so the two gateways' marks agreed.

**Fix:** a fetched block from before the log's start is not counted.

**Test:** `a_log_that_is_trimmed_into_the_future_confirms_nothing` fails without the fix.
