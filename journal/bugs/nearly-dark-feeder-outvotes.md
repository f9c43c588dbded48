# nearly-dark-feeder-outvotes

**Found by** a tester of devices and clients.

**Showed:** one live meter on a feeder of 1,000 made a fifth of all steps take over 300 ms. The fix of [dark-feeders-outvote](dark-feeders-outvote.md) covered only feeders with none.

**Cause:** a feeder weighed as its enrolled devices when dissenters were named.

**Fix:** it weighs as its members that run.

**Test:** `nor_does_a_large_feeder_with_one_meter_left`.
