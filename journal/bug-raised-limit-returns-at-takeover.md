# raised-limit-returns-at-takeover

**Open. Found by** a tester of the fix of [takeover-drops-limit-of-unheard-feeder](bug-takeover-drops-limit-of-unheard-feeder.md), which caused it. 48a1a33 doesn't have it.

**Shows:** a feeder's loads stop, the standby restarts, and the limit is raised from 20 to 200 kW. After a takeover the feeder is held to 19 kW again. By the code that lasts while it votes and is unheard.

**Cause:** the holder shares no bounds that allow the full order, so the standby keeps the last tight ones (`to_share` and `adopt` in `controller/src/steering/limit.rs`).

**Not reached.** It was found after the last fixes, and no remedy was tried. Sharing full bounds too after a new limit may do.

**Test:** `raised_limit_returns_at_takeover` in `audit/known/clusters.py`.
