# restore-short-while-last-holder-away

**Found by** a tester of the operator's tools.

**Showed:** after a restore, one gateway of a pair had a new disk or was removed, and the other was still down. Pages and windows lacked their acked readings and were not `stale`, and an export could exit 0 without them.

**Cause:** the undone time was in doubt only while two gateways were away, and one that had lost its log didn't count.

**Fix:** it is also in doubt while one log is lost and another is unheard (`relies_on_strays` in `core/src/catalogue/untracked.rs`).

**Test:** `the_undone_time_is_in_doubt_while_one_log_is_gone_and_another_has_not_been_heard`, and the tester's case.

**Cost:** that time is `stale` for every feeder until the gateway is back or removed.
