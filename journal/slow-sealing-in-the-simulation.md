# Seeds that end short of a copy

Seeds 7100857, 11001949, 11204542, 11403097 and 11404027 of the simulation end with one copy of some readings. The last four are of a sweep of 34,000.

Each has a leap of the clocks, a gateway that loses its log, and a past with periods of 10 s. The leap puts the surviving log beyond the horizon, where only sealing gives it a second copy.
Periods are sealed in order, and each takes 1.3 to 1.5 s of surveys, fetches and reports, however small it is. A returning gateway's supplements go first, at 0.9 s each. So the 10 s after the last fault are not enough.

Nothing hangs, and the claims are true throughout. With 6 s more, all five pass. Real periods are 10 minutes long, so the same backlog is two or three of them.

Neither the simulation's limit nor the product was changed. Sealing several periods at once would help only with periods that no real cluster has.
