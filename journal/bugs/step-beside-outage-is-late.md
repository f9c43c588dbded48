# step-beside-outage-is-late

**Open.** It is the price of [stall-leaves-liars-alone](stall-leaves-liars-alone.md), and was listed as an assumption.

**Shows:** a step that comes just as 70% of a region's meters go off is commanded after up to 180 ms. Beyond that share it takes up to 0.9 s, or 1.1 s if they went as whole feeders. Commands go on meanwhile. Release 0.5.1 took 58 ms at 70%.

**Cause:** for that long, a quarter of liars beside a stall sends nearly or exactly the same votes. [The attempts](../who-is-still-there.md) took the worst from never to 1.1 s, and what resting adds from 1.4 s to 0.2.

**Test:** `known_step_beside_outage_is_late`.
