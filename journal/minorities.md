# Any minority, and alarms

This estimator was replaced in 7b82507: see [known-meters.md](known-meters.md).

## The problem

0.1.0 designed for 45% of bad meters ([estimator.md](estimator.md)), and the promise is any minority. In
`drills/fast-liars.toml` five feeders without link delay hold 49% of a region. 0.1.0 made three false activations
there, and never answered two of four edges. The loop was also 10 to 14 ms over the floor, mostly waiting for votes, and
sentinels were half of a relay's CPU. More votes would mend the first two and worsen the third.

Only a census excludes every minority, and it takes 100 ms. So the question is which assumption to make. I chose that
liars may be any feeders and any share of each, but are not picked by phase or link *within* a feeder.

## Options for the rule

The first three were ruled out by arithmetic, and not built.

| Rule | Against it |
|---|---|
| Movers against half of all the votes due, whatever the links | Fibre is 55% of the meters, so it waits for cable: about 16 ms, not 10 |
| The likeliest bad share of each feeder, fitted to the votes | It needs no learning, but spends half a nat on each feeder: 32 votes for 17, and over 200 in a region of the fleet |
| Link classes from the hellos' round trips | Those are worst just after a storm, and stay for 30 s |
| **Movers against what the fastest half of the feeders could have delivered** (abec439) | It must learn each feeder's delays. Where they are unknown, it is the first rule |

The last takes about 60 votes, where a test of shares takes 17. The test of shares stays for small regions, behind a
check that the movers' feeders hold over half of the region, which whole feeders of liars can never pass.

## Alarms

That rule counts only movers. So meters that see no change need not speak, and those that see one can be many: 32
times the routine sample, which fell to about a quarter. A device stops once its command changes, so a burst lasts
about 20 ms and not 200. Firmware without alarms still works, 28 ms later in a region of 100,000.

At first an alarm needed two quiet windows. With steps 500 ms apart, every edge but the first then took 79 to 86 ms.
With two quiet windows of three (a191c6e), twelve such edges were 7.5 to 10 ms over the floor.

One command, in a fleet of 480,000 with the servers of `fleet.toml`, on a shared machine:

| Hop | ms |
|---|---|
| First sample's stamp to the decision, by a trace in the controller | Median about 8, and 12 for the slower regions. 4 of it is the floor's |
| The rest: clocks that run ahead of the stamps, two hops, fan-out, the simulator's own lateness | About 5, by subtraction |

| Over the floor at p99, six edges a run | Controllers' cores | Relays' cores |
|---|---|---|
| 0.1.0: 10.1 to 15.0 | 0.33 | 0.40 |
| 0.1.0, void: 11.8 to 28.3 | 0.36 | 0.47 |
| 9cf5e5e: 8.7 to 10.2 | 0.31 | 0.35 |
| The same: 8.1 to 16.6 | 0.30 | 0.34 |

So the loop gained about 2 ms, and the CPU was **not halved**. I had blamed datagrams. On separate machines a relay's
fell from 34,000 to 13,000 a second, and its cost only from 43 to 40 ns a reading. The cost is waking, with cold caches,
500 times a second. A longer nap would delay the first alarm. What is left to try is a socket that only alarms and
early digests wake, which needs a second port or a kernel filter.

The loss: an edge at the end of a swing, or 150 ms after another, has no alarms. In one void run such edges were 20 to
33 ms over the floor, and the ends of swings had been 10 to 13.

Between three sites, a command crosses the network four times, for up to 12 ms. That leaves 3 of the 15, so the goal is
out of reach there unless a region's relays and controller share its site. Placing them so was not tried.

## Frozen meters

With 49% of meters stuck at 50 Hz, counting must tell 51% from 49%, and drills took 214 to 220 ms. But a stuck meter
has no noise. A value that stands far above its neighbours is frozen. Its votes are bad under either hypothesis, so
they count *with* the movers: unless the frequency has moved, both together are still a minority. The same drill now
takes 52 ms. This needs no state for each meter, and is off where honest meters don't scatter.

## A feeder with most of the meters

One promise says that any minority is harmless, and the other that no single feeder moves a region. If a feeder with
60% disagrees with the rest, the votes can't say who lies. A late answer is the safer error, so the estimate stays,
unless one side is frozen. The same check, by sender, stops one stolen gateway or relay. A relay is checked only by other
relays, since the gateways' votes would cost 25 ms.

## What broke on the way

| Seen | Cause | Change |
|---|---|---|
| 49.9% liars moved a region of 200,000 in 14 runs of 40 | `sentinel_every` was a power of two. The turn's low bits ignore the feeder and take only 43 values, so some windows had 12% too many votes | Powers of three. Alarms have a hash of their own |
| One large feeder moved a region the wrong way | The turns of one feeder are a lattice. For 100,000 seats, counts varied 90 times as much as chance would | The bar rises with the votes heard, and few feeders must hold over half |
| Honest values were called frozen in small regions | Both paths brought each vote | Only one path is inspected |
| Deterministic seeds 19358 and 90965: false activations | A true step, unproven for 65 ms, made the honest meters the known bad side | Dissent excuses only if it is old and a minority's (09b627c) |
| An activation outlived its cause in 135 of 40,000 model runs, with 60 meters and random outages | Liars far beyond the estimate counted against the doubt | They count for neither side: 0 of 12,000 |
| A drill's edge was never answered | 60% went offline with the step. Frozen meters counted as dissent, so the rest were not trusted | They no longer count (78a1221) |
| The model's tests took 130 s | Far-off liars and noise are a majority for ever, and each review sorted thousands of votes to find no move | A search that finds nothing rests, by its effort: 3 s |
| 456 ms in a healthy region of 20 | Probably one lost command, which is 5% of it | Small regions hear each change twice |

In the model at 09b627c, 49.9% of liars moved no region of 20 to 100,000 meters in 40 runs each: scattered, on fibre,
without delay, mixed, on one feeder, or while the others stalled. With 45% only 15 mHz from the truth, a region of 20
was moved in up to 6 runs, since that is its median. Of 276 drills, most with random liars and overlapping faults, none was unsafe.
Those still late had at most 300 meters, or lost 60% of 600 to 1,500 just as the frequency stepped.

Small regions were a real choice. With a large region's odds, 50 meters needed 61 ms at the median and were late. With
odds that risk the same number of devices they need 50. The price, at 3461d14: 48% of liars that scatter moved such a
region at 10 onsets of about 4,000, and frozen ones at none.

## Renewals

A rarer renewal would spare the relays and the simulator. But a mobile link loses 1%, and a device gets only so many
tries in 2 s. At 400 ms that is four, and 4 million devices would revert needlessly about once in three drills. 315 ms
is the longest period with six tries.
