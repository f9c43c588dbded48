# regions-beyond-100

**Found by** a review of control, in 0.3.0.

**Showed:** with 200 regions, those beyond about the 110th got no more commands 23 s after their relays had restarted.

**Cause:** a relay lists one region's listeners in each round of 10 ms, and took the first that was due, counting from 0. Every region is due each
second, so it never got further than a hundred.

**Fix:** it takes the region that has waited longest, gives changed ones a second's head start, and passes over those of which it has no feeder.

**Test:** `every_one_of_many_regions_is_listed_though_a_round_lists_only_one`.

**Cost:** none.
