# full-disks-add-to-final-windows

**Found by** a tester of the core promises.

**Showed:** a feeder's two gateways had full disks for 12 minutes. Its windows became `final` at 0%, and with room the pages got all their readings: 800, where 154 were counted. None of the added ones had been acked.

**Cause:** a failed commit keeps its readings in memory, and a count reads only what is written. The two logs were equal, so it was final.

**Fix:** unsealed time is not final while one of its holders reports a commit that has waited for 10 s (`plan` in `aggregator/src/history/recount.rs`). It is counted again when that ends, or at its sealing.

**Tests:** `equal_logs_make_no_window_final_while_its_readings_may_wait_for_a_commit`, and the tester's case.
