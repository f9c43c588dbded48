# ffr-fires-twice

**Open.** Found by a tester of the products, in 0.5.0.

**Wrong power.** FFR fires, holds and lets go, while the frequency stays at 49.55 Hz. Disarm and arm the region. It gives 60 kW again, for 9.5 s. 3 of 3 runs.
A restart of both controllers did the same, and so did `schedule clear` with a new load, once each.

Breaks products.md: it can fire again once "the frequency has been 50 mHz over its trigger".

Cause: `Region::wanted` (`controller/src/region.rs`) resets `activations` under any override, and a new controller starts as `Ready`. `ffr::follow` takes an unsold moment for a recovery.

**Test:** `audit/cases/power/ffr_fires_twice.py`.
