# loops-miss-rarely

**Open. Found by** the seeded model of both loops, with more seeds than CI plays.

**Shows:** in seed 789, a dispatch was 14% over long after it should have settled. Which seeds fail changes with any change of timing, at 1 to 3 in 1,000.

**Cause:** not established for this seed. In the others that were traced, a change of demand just after an order had passed for another lag of the devices.

**Test:** `known_loops_miss_rarely`, whose seeds all pass at present. With `SEEDS=3000`, `a_feeder_that_can_be_held_is_held_without_oscillating` still fails.
