# empty-window-stays-stale

**Found by** the outside check, in 1 of about 2,300 fresh seeds of the simulation.

**Showed:** in seed 7312213 at 95beb33, after a blackout and a corrupt disk, the earlier windows of one gateway's feeders were still `stale` on both aggregators 10 s after the last fault. No figure was wrong.

**Cause:** a trace of that seed at that commit showed the aggregators waiting for the owner to take an offer from its copy, which was equal and had nothing to offer.

**Fix and test:** those of [level-copy-keeps-windows-stale](level-copy-keeps-windows-stale.md), which is the same bug.
