# enrolment-counts-from-the-past

**Showed:** with fsyncs of 3 s, an enrolment counted from 10 s before it was answered. The windows between had been served as complete, and not `stale`.

**Found by** a tester of the core promises.

**Cause:** aggregators took any node's roster as proof for the next second, though no node has an entry that is still being committed.

**Fix:** the entry is proposed only once most coordinators have drafted it. Each tells the aggregators since when it has, and they mark windows `stale` from 1.8
s after that, until they have the roster or most coordinators deny it (`aggregator/src/headcount.rs`).

**Tests:** `an_enrolment_that_is_slow_to_commit_leaves_the_count_open_from_when_it_may_begin`. It uses the new report, so only the case was seen to fail before.

**Cost:** all windows are `stale` while an enrolment waits over 1.8 s for its commit or for a pair of gateways.
