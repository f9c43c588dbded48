# slow-sealing

**Found by** sweeps of the simulation, in about 1 seed of 8,000.

**Showed:** twelve seeds ended with one copy of some readings. Each has a leap of the clocks, a gateway that loses its log, and a past with periods of 10 s. The leap puts the surviving log
beyond the horizon, where only sealing gives it a second copy. Periods are sealed in order, and each took 1.4 s, so the 10 s after the last fault were not enough. Nothing hung, and the claims were true.

**Cause:** a sealer that had fetched all that a source offered still waited for its retry, after 500 ms, before it asked whether anything was left.

**Fix:** it asks as soon as the fetch has ended, once for each offer that left fewer spans than any before (`gateway/src/sealed/sealing.rs`, `on_fetched`). A period takes 0.9 s, and eleven of the seeds pass.

**Tests:** seeds 7100857, 11001949, 21101227 and 21403081 in `rig/deterministic/tests/seeds.rs`.

**Left:** seed 21107065, which is `known_slow_sealing`. A returning gateway's seven supplements go first, at 0.9 s each, and the copy is back 9.3 s after the last fault, where 7 s are allowed.
That time is rounds of the leader and entries of its log, one after another. Real periods are 10 minutes long, so the same backlog is two or three of them.
Sealing before supplementing would make that gateway miss further periods, and was not built.

**In 0.5** seed 7100857 failed again, when a period came to take 1.03 s. Half of that passed between one period's entry and the next attempt, in two surveys of the gateways: one to learn that
a period is due, and one of its feeders. The leader now names the next period as it accepts the last, if all of it is waiting, and [closes](../closed-periods.md) a period in the same entry.
That mended one seed and tipped 21107065 over, which had passed by a hair. Each step is a poll of the gateways, so the leader now polls twice as often while it has a period or a supplement in hand.
Both seeds are ordinary tests. Supplements still go first, so the issue stays listed, with no seed that shows it.

**Ended** by [sealing by pairs](../sealing-by-pairs.md). Supplements and first files no longer wait for each other, and a backlog is cut at once and sealed up to 16 files at a time on each gateway.
