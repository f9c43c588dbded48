# overload-ends-late-rarely

**Open. Found by** the seeded model of both loops, with more seeds than the 1,000 that gate CI.

**Shows:** in 33 of 10,000 regions of 0.5.0, a feeder's overload outlasts its allowance by up to 0.9 s. With seed 1165 it lasted 3.02 s, where 2.79 s are allowed.

**Cause:** not traced. [loops-miss-rarely](loops-miss-rarely.md) has the history.

**Test:** `known_overload_ends_late_rarely`, which plays seeds 1,000 to 9,999 until one fails.
