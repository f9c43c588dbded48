# backlog-unmarked-after-cut

**Fixed.** It was a lead, seen once: 1.5 s after it was cut off with a gateway, an aggregator gave old windows without `stale` that lacked an acked backlog.

**Reproduced** by seeds that cut an aggregator and a gateway off just as an earlier cut heals: 2 of 150 showed it. The usual seeds miss it, since it takes a backlog, a move and a cut within a second.

**Cause:** two timers. An aggregator that hears no coordinator marked new windows after 1 s and old ones after 2 s, on the guess that no feeder moves and drains sooner. Until then it trusted the owner that it still heard.
After an earlier cut, a move can already be under way, and the backlog is ready.

**Fix:** a question about recent time now waits for evidence that no other pair had acked anything when it came. Either the coordinators have confirmed the map since, or all gateways but one have reported no newer map since.
If neither comes, the marks do. Pages of readings had the same timers, and wait for the same evidence.

**Cost:** such a question waits for the next overview or reports, which come every 200 and 250 ms. It used to wait about 0.1 s. That is from the intervals, and was not timed.

**Left:** the current window and live events don't wait, so for them the timers remain.

**Test:** `rig/deterministic/tests/backlogs.rs`. It covers windows; the pages' wait has no test of its own.
