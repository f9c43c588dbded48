# export-omits-feeder-enrolled-while-it-waits

**Found by** a tester of devices and clients.

**Showed:** `export windows --step 1min` waited for its last minute to end, and exited 0 without a feeder that was enrolled in that minute. The adjoining export began with the next.

**Cause:** it chose its feeders before it waited.

**Fix:** it reads the roster again once the range has ended (`Selection::settle`).

**Test:** `a_feeder_that_is_enrolled_while_it_waits_has_its_row`, which used to demand that the row is left out.
