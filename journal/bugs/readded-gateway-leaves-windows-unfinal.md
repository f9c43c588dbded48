# readded-gateway-leaves-windows-unfinal

**Found by** a tester of the core.

**Showed:** after a gateway was removed and added again with its disk, windows that had to be counted again stayed open for up to 10 minutes longer than promised.

**Cause:** only sealing ends the doubt about a log that no tenure names, and it waited for the end of the period.

**Fix:** such time is sealed as soon as it has passed the horizon, like that of an awaited gateway (`coordinator/src/history/sealing.rs`).

**Test:** `the_log_of_a_gateway_that_is_added_again_keeps_no_window_open_beyond_the_horizon`.

**Cost:** for 10 minutes after that, or after a restore, periods are 10 s long.
