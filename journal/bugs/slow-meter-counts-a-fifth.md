# slow-meter-counts-a-fifth

**Open.** The manual listed it as a limit.

**Shows:** an inverter behind the agent draws 2,000 W, and refreshes its meter once a second. Its feeder's windows of 1 s show 400 W.

**Cause:** a reading counts for its 200 ms alone, so such a device is in one window of five.

**Test:** the case `slow-meter-counts-a-fifth`. `slow-miss-unmarked` has the dispatch on such devices, and accepts the mark `UNCONFIRMED`.
