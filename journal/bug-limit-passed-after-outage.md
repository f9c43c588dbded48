# limit-passed-after-outage

**Found by** the outside check. **Open. No fix was tried.**

**Showed:** a step of the frequency holds a feeder of batteries at its limit. Every server is paused for 2.6 s, so the devices fall to their defaults, which draw nothing.
When control returns, it drives the feeder to between 174 and 188% of its limit, and the feeder is over it for about 1.5 s. That happened in 4 of 4 runs, one of them at d131652.
Without the pause it stays at 97%. On starved cores, a lapse once gave 250% for 2 s.

**Cause, a guess:** the first loads after the outage are taken to include the order that was last told, which no device holds any more. So the feeder's own demand is thought too low
(`controller/src/steering/feeder.rs`, `on_load`).

**Test:** `audit/known/drills/limit-after-outage.toml` is expected to fail. Its feeder has less to spare, and reaches 124%.
