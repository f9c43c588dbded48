# empty-window-stays-stale

**Open. Found by** the outside check, in 1 of about 2,300 fresh seeds of the simulation.

**Showed:** in seed 7312213 at 95beb33, after a blackout, a corrupt disk and a late step of cluster time, the earlier windows of one gateway's feeders were still `stale` on both aggregators 10 s after the last fault.
The catalogue and the gateways had nothing open. No figure was wrong.

**Cause:** not traced. The mark is in the aggregators' feed of that gateway (`aggregator/src/feed.rs`).

**Not reached:** no fix was tried. The seed passes at d6a1ee5 and at ae5a997, as do 250 other schedules of its faults, and no change is known to have mended it.

**Test:** `known_empty_window_stays_stale` plays that seed and seven other schedules of its faults. It passes, since no seed is known to show the bug now.
