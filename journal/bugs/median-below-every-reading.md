# median-below-every-reading

**Fixed.** Found by the simulation's seeds 24 and 7100857, once new messages had shifted their random draws.

**Showed:** a window's median was 49.696 Hz, and its lowest reading 49.697. Counts and sums were exact.

**Cause:** an outer group's median keeps a flag in its lowest bit, and clearing the bit rounded down. A merge can make that group the middle one.

**Fix:** the bit is set by a step towards the other readings. The format is the same, and stored medians don't change.

**Test:** `a_merged_median_lies_among_the_readings`.
