# takeover-drops-limit-of-unheard-feeder

**Found by** a tester of devices and clients.

**Showed:** an idle feeder's loads stopped, and 8 s later the lease holder was killed. The next frequency event drove the feeder to 300% of its limit, for as long as it lasted.

**Cause:** a standby without a fresh load took its bounds from the holder's orders. Those name only the limits that act, so it took an idle feeder for unlimited.

**Fix:** an order that doesn't name a feeder only widens its bounds to what was asked, and that of a disarmed region changes nothing. The holder also shares the bounds of unheard feeders, for a standby that has started since.

**Test:** `a_change_of_holder_keeps_the_bounds_of_an_unheard_feeder_on_which_none_acts`, and the tester's case.

**Cost:** after a takeover, the bounds of a feeder that is neither heard nor votes can last up to 100 s longer.
