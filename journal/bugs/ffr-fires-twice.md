# ffr-fires-twice

Found by a tester of the products, in 0.5.0.

**Wrong power.** FFR fires, holds and lets go, while the frequency stays at 49.55 Hz. Disarm and arm the region. It gives 60 kW again, for 9.5 s. 3 of 3 runs.
A restart of both controllers did the same, and so did `schedule clear` with a new load, once each.

Breaks products.md: it can fire again once "the frequency has been 50 mHz over its trigger".

Cause: `Region::wanted` (`controller/src/region.rs`) resets `activations` under any override, and a new controller starts as `Ready`. `ffr::follow` takes an unsold moment for a recovery.

**Test:** `audit/cases/power/ffr_fires_twice.py`.

**Fix:** only a frequency that is seen to recover makes FFR ready. A suspension keeps its state, an unsold moment goes by the highest trigger there can be, and a new controller starts as `Spent` until it is told or sees otherwise.
`ffr_fires_once_through_a_suspension_a_new_sale_and_a_new_controller` has all three ways.

**Cost:** if every controller of a region restarts within an event, that event gets no more FFR. They can't know whether it has had any, and FFR that comes seconds late is worth little.
