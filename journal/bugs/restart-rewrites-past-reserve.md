# A restart rewrote the past reserve by today's limits

**Found by** a tester of the clients. After a limit was raised and an aggregator restarted, its last 10 minutes had six times the reserve.

**Cause.** Windows of power that gateways repeat were added up with the present settings.

**Fix.** A gateway puts the feeder's limit into each window of power as it first sends it.

**Tests.** `a_reserve_that_is_made_up_later_has_the_limits_of_its_own_time`, and the tester's case, which failed before.

**Cost.** About 3 bytes for each feeder and window, between nodes and in a gateway's memory.
