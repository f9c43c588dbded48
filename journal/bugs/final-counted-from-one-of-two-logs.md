# final-counted-from-one-of-two-logs

**Found by** a tester of the core promises.

**Showed:** the link between the only two gateways was cut until their readings had passed the horizon. The windows became `final` with 42 readings, and sealing then stored 82. None had been acked.

**Cause:** unsealed time was counted again from one holder, and graded as if the logs were equal.

**Fix:** every holder counts it, and gives a fingerprint of each feeder's slots. If those differ, the higher count stands and is not `final` until the period is sealed (`aggregator/src/history/recount.rs`).

**Tests:** `unsealed_windows_are_not_final_while_the_logs_of_their_holders_differ`, and the tester's case.

**Cost:** such a count takes two gateways' time, and their answer has a new field.

**Left:** until the sealing, those windows [count only what both logs have](windows-count-one-disk.md), if both run. Sealing keeps the rest. If that disk is lost first, the final count [drops them](final-counts-readings-of-a-lost-disk.md).
