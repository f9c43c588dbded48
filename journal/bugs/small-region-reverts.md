# small-region-reverts

**Found by** a review of the command path.

**Showed:** when one relay died, a region of 25 meters reverted in a frequency event.

**Cause:** half of the members vote through each relay, and the quorum was half of the region, rounded up.

**Fix:** the quorum is taken over the members that have a relay. It stays that low for 30 s, in which devices find the replacement. A feeder with two silent relays is not made up for.

**Test:** `a_small_region_keeps_its_estimate_when_a_relay_dies`. The drill that showed it passes.

**Cost:** while a relay is dead, 8 meters may speak for a region, where it took 16.
