# raised-limit-returns-at-takeover

**Found by** a tester of the fix of [takeover-drops-limit-of-unheard-feeder](takeover-drops-limit-of-unheard-feeder.md), which caused it.

**Showed:** a feeder's loads stop, the standby restarts, and the limit is raised from 20 to 200 kW. After a takeover the feeder is held to 19 kW again. By the code that lasts while it votes and is unheard.

**Cause:** the holder shares no bounds that allow the full order, so the standby keeps the last tight ones (`to_share` and `adopt` in `controller/src/steering/limit.rs`).

**Fix:** after a new limit, it shares full bounds too.

**Test:** `a_limit_that_is_raised_out_of_reach_stays_so_under_a_holder_that_never_had_the_load`, and the tester's case. No tester has tried to break this fix.
