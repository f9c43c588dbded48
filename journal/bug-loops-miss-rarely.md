# loops-miss-rarely

**Open. Found by** the seeded model of both loops, with more seeds than CI plays.

**Shows:** of the first 5,000 seeds, 4 miss a dispatch by 5 to 7% for some seconds. In 3 an overload lasts up to 3.3 s, and in 3 a feeder gets up to 18% of its limit more relief than it needs.
Which seeds fail changes with any change of timing.

**Cause:** in those that were traced, chargers are up to twice as slow or quick as any lag that is tried, or the demand rises just as an order acts. What the model of the devices then gets wrong passes for
demand, or for their strength. With most devices unheard, such a demand takes 80 s to fade.

**Mended:**

| Family | Change |
|---|---|
| With 1 to 10% of a feeder unheard, it was held 5% too low | The count of voters is scaled only where a sample votes |
| With most devices unheard, every error of the model took 80 s to fade | Only the demand that all had shown does |
| A dispatch was 12 to 14% over, long after it had settled | The trust in the devices' word goes by a median |

**Failed:** the plain median trailed slow devices, and missed by up to 7% more often. Small differences from it now count.

**Test:** `known_loops_miss_rarely`.
