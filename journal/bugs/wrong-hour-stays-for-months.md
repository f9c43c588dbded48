# wrong-hour-stays-for-months

**Open.** The manual listed it as a limit.

**Shows:** after a power cut of all, time resumes from wall clocks that are an hour behind, which are then set right. Cluster time was 3,600.00 s behind, and 3,599.99 s half a minute later. Readings are misdated by as much.

**Cause:** cluster time [only slews](../steady-clock.md), by at most 500 ppm. An hour takes 83 days.

**Test:** the case `wrong-hour-stays-for-months`. It demands a pace that would take a day, which is the test's own choice of bound.
