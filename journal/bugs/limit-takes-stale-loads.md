# limit-takes-stale-loads

**Found by** a review of control, in 0.3.0.

**Seen.** One aggregator that lagged by 3 s swung a feeder between -33% and 218% of its limit.

**Cause.** A load had no time, and whichever came last was taken for the present. The cause that all of them share, and the design, are in [steering.md](../steering.md).

**Fix.** A load carries its gateway's time. Only a newer one counts, and it is held against the orders of that time, up to 4 s back. So the loop is also steady when every aggregator is late.

**Tests.** `late_loads_do_not_swing_a_feeder`. The model in `crates/controller/tests/steering` drives the new interface, so its tests were not run against the old code. The cases on real clusters that first showed the bug fail on 0.3.0, and pass now.

**Cost, and what is left.** A load is up to 14 bytes longer. Each feeder keeps 6 KB of past orders in each controller of its line.
