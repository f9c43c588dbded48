# Relays and controllers wait for memory

## The problem

With 4 million devices, relays took 52 to 60 ns a reading and controllers 24, of 257 for all servers. The aim for all was 200. One crowded run had also shown controllers at 18 to 23% of a core, where 3c1b3888 took 12%.

**The aim is missed by far.** The changes below are worth perhaps 3 ns together.

All figures are thousandths of a core for all nodes of a role, from `perf` at 2,000 samples a second, on six cores of a shared Xeon (model 207).
Two runs of one build differed by up to 15%, with the neighbours' use of the caches. So pairs were played **at the same time** on the same cores, and those agree within about 2%.

## Where the time goes

In calm, with 2,400 feeders in 12 regions, four relays and three controllers, but only 144,000 devices. That has all the votes, commands and returns of the full size, and few of its hellos.

| Relays | 467 | Controllers | 364 |
|---|---|---|---|
| Votes, in the kernel | 144 | Returns, and settling the census | About 90 |
| Votes, checked and packed | 46 | Votes and the estimator's census | About 80 |
| Hellos, returns and excerpts | 110, and 51 in the kernel | Loads and stocktaking | About 60 |
| Commands, all in the kernel | 53 | The kernel | 61 |
| Other nodes | 62 | All else | About 70 |

Three fifths of a relay are the kernel's: 1.6 µs for each vote, and 3.3 for each copy of a command. That is the roofline of [earlier entries](relay-cost.md), and only fewer datagrams would lower it.
In both roles the dearest lines are first touches of a feeder or a seat. Two thirds of `Census::take` were one load, and two fifths of a poll another.

**The regression is 6%, and not a half:** 163 against 153 for 3c1b3888, with 800 feeders. Most of it was in steering, which had come to work out a feeder's waits four times for each bound, and to copy each load.

## Changes

With 800 feeders and 120,000 devices. The changes were in one build, so each one's part is that of its functions, as the mean of two or three runs.

| Change | Its functions before | After |
|---|---|---|
| Tickets are added up while taking stock | 2.9 | 0 |
| A feeder's waits are worked out once | 3.5 | 1.7 |
| Returns wait for memory together, and their claims are neither compared nor decoded | 12.0 | 8.3 |
| A settling decodes the claims that it uses | 5.3 of decoding | 8.9 |
| A poll loads 64 members at a time, each in one cache line. Six regions in a slow swing, one pair | 98 | 86 |
| A relay loads 16 feeders and their seats at a time. All of the reception's own code, three pairs | 53.5 | 50.5 |

Controllers as a whole went from 164 and 170 to 162 and 165, which left them 4% above 3c1b3888. So **the regression is only partly won back** with small feeders. Relays as a whole did not change measurably.
"Spare two more copies on the way of returns and loads" came after these runs. It aims at 3 that `memmove` had gained and 2.4 in capping loads, and was not timed alone.
One pair with it had controllers at 136 for 132 in 3c1b3888, and relays at 181 for 176.

Late decoding gains nothing with such small feeders, whose claims seldom change. At full size a feeder has eight hellos in each round, so nearly every return is new.
The three controllers then decoded 144,000 claims a second, and now 38,000. At the 0.3 µs measured here that is 30 thousandths of a core, or 1.5 ns a reading. That is arithmetic, and was not measured.

## Wrong guesses, and what was not built

- **Loading a poll's members ahead would halve it.** It saved an eighth. The loads themselves are now its dearest line, since a region's rows take 320 kB.
- **Huge pages** are there already, through the allocator.
- **Returns that borrow their claims** from the datagram would save some 5% of a controller in copies, and need a second type beside `Return`.
- **Fewer polls and censuses in a drift** would save up to 300 thousandths of a core at full size. They are what bounds how long liars can mislead, so they were left.

## Direct devices

Only [the lead](leading-a-drift.md) touches them. With 10,000 devices on two relays, in ramps, a fast swing and steps, one run each: sending took 530 for 597, lag fell from 65 to 55 ms, and the worst step took 60 ms for 61.
`direct-large` was not played.
