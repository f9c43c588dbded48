# A frequency that a minority can't move, and the other new sums

## The problem

With 5% of the meters stuck at 45 Hz, `status`, the API and the console showed 49.752 Hz on a 50 Hz grid: a plain mean. With
every command held during an event, none of 24,000 devices followed, and `status` was normal: no sum knew of the state byte.

The controller has a robust estimate, but it is of another moment than the window, exists only while a controller does, and
says nothing of feeders. So the figure has to come from the totals. Those are added up from planes that arrive in pieces, on either
of two gateways, and a median doesn't add.

## Options

| Option | Outcome |
|---|---|
| A median of the feeders' means | On paper: 5% stuck in every feeder move every mean |
| A median for each plane, and a weighted median of those | On paper: it falls to a quarter of the meters. 70% of 64 feeders in 100, which is 45% of all, carry it |
| A histogram in each plane | Exact, but not built: 80 bins for honest noise alone, in each of 8 million cells |
| A median, and counts of the readings far below and far above it | On paper: it withstands any minority on a calm grid. But in the window of a step, the honest meters of the other level count as infinitely far, and join the liars |
| **Three groups, each with a count and its median** | 20 bytes. Merging is the same split again, over the groups as weighted points |

## What I got wrong

I first kept the median of all readings as the middle group's place. In a drill with 45% stuck low and meters of 10 mHz
steps, the region showed 49.98 Hz. Each feeder's median was the 9th percentile of its honest meters, and the region took a low
percentile of those. The middle group's own median has no such pull: within 3 mHz in every case of the unit test.

Merging one by one lets the first part prevail, since later ones that agree with it only add to its weight. That is harmless for
the two or three pieces of a window, but would have made a minute's median that of its first window. Longer windows merge all their
parts at once.

Counts of devices are kept in eighths of a window, as power is. Distinct devices would have needed a bitmap for each mode.

## Cost

`cargo bench -p nordlicht-store --bench blocks`, before and after, one run each on a busy machine. The median is found by bisection
on the value, with vectorised counts.

| One feeder | Encode, ns a reading | Bytes a reading |
|---|---|---|
| 1,700 seats | 10.7 → 13.0 | 2.85 → 2.86 |
| 200 seats | too noisy | 3.10 → 3.22 |
| 20 seats | too noisy | 5.46 → 6.65 |

The price is memory. A cell of totals grew from 24 to 80 bytes, and an aggregator holds 11 minutes of them: 690 MB with 2,400
feeders, where it was about 240. A packed form for usual feeders would be 44 bytes, and was not built.
