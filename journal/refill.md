# Refilling a second copy

## The problem

A lost copy came back in 6 to 27 s, against a promise of 5 s that no design can keep for every length of history. The budget charged a fetched reading a sixteenth of a live one, and so allowed at most 8 million a second: over a minute for a full horizon.
`status` also said "one copy only" of a feeder that had two, and only awaited their comparison after a move. So a refill and the homecoming after it looked like one spell of 17 s.

**The roofline** is the disk, since blocks travel undecoded, at about 2 bytes a reading.

## The design

Pages are asked for whenever the thread has caught up, with no estimate of their cost. That alone would let them fill the 128 MiB at which a gateway sheds live readings.
So fetching stops while 16 MiB wait for the disk, and a commit starts as soon as 4 MiB wait and the disk is idle. The disk then sets the pace, and no live commit waits behind more than 16 MiB.

`uncompared` lists the feeders of `one_copy` whose catalogue shows every reading on two running gateways. They stay in `one_copy`, since clients wait for that to be empty. The simulation's oracle counts `uncompared` as a claim of two copies.

## Figures

`drills/overload/refill` kills one of three gateways, which share one disk. The rate is that between 5% and 95% of the lost bytes.

| Build and machine | History | Lost, MB | Two copies after, s | Rate, MB/s | Disk, MB/s |
|---|---|---|---|---|---|
| With the budget, on four cores of an EPYC (Zen 4) | 60 s | 138 | 3.4 | 73 | 750 |
| Paced by the disk, on cores that had five times as many busy threads. Void | 570 s | 627 | 34.8 | 26 | 497 |
| Paced by the disk, on five cores that it shared with two other clusters. [This machine](overload-at-70-percent.md#the-runs) | 570 s | 1,555 | 9.4 | 211 | 1,834 |
| The same on all 32 cores, twice | 570 s | 1,567, 1,595 | 4.5, 5.9 | 515, 596 | 1,570, 1,952 |

Acks had a p99 of 845 to 860 ms in those three. **The aim of half the disk's speed is missed on so quick a disk,** at 12 to 33%.

An earlier 60 MB/s, of a disk's 598, was probably owed to a crowded machine. On four cores of a Zen 5, the same code gave 65 MB/s beside builds, and 226 and 262 a few minutes later.
A profile there showed no function that stands out.

## More pages in flight: not kept

Four pages of 256 KiB are awaited from a source at a time, so a round trip of 6 ms allows 170 MB/s from each. "Ask a quick source for as many pages as its link has just carried" allowed what had come in the last 40 ms, up to 16 pages.

| Four cores of a Zen 5, 230 MB, in turns | Rate, MB/s | Ack p99, ms |
|---|---|---|
| Four pages | 262, 226 | 861, 863 |
| Up to 16 | 95 while others filled the disk, 299 | 1,610, 1,118 |

That is little gain for late acks, from few and noisy runs. A link with a real round trip might gain more, and was not tried.
