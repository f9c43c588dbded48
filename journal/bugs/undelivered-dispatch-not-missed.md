# undelivered-dispatch-not-missed

Found by a tester of orders and the record of clients, in 0.5.0.

**Wrong answer.** Both relays die during a dispatch of 60 kW. 15 s later the reserve is 0, `delivered_w` is 0 with full coverage, nothing is stale, and `dispatch_missed` is false.
`status` says `NO CONTROLLER`, but prints the dispatch with no mark. Promise: power.md, it is set if "the reserve has fallen under 95% of the dispatch".

Cause: `aggregator/src/live/response.rs`, `find_response`, judges a dispatch only while there is a fresh command. The schedule's `missed` has that case.

**Test:** `audit/cases/answers/undelivered_dispatch_not_missed.py`.

**Fix:** [One verdict](../delivery.md), for which a log that shows no command is a miss. A dispatch that a sale had cut down to 0 went unmarked in the same way.
