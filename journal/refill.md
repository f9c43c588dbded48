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

**The aim of half the disk's speed is not shown:** the new design has had no valid run.
