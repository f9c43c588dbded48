# Where the time goes

## The question

What stops `drills/worst-day.toml` with all 4 million devices on one idle machine with 32 cores: which role, in which stretch of the day, and is it work, a tail or waiting?
A smaller drill can't say, because the servers' fixed costs, the caches and the memory's bandwidth don't scale with the fleet.

## Method

`drills/where-time-goes` plays a drill and reads every thread's times from `/proc` twice a second. Sending and receiving are kernel time. Time on disk is the share of samples in which a thread
waited for one. The machine has 32 vCPUs of an AMD EPYC (Zen 3), and its host withheld under 0.1 of a core. The builds are release builds, with 16 codegen units for the crates that do no work for each reading.

A first try on another VM of 32 vCPUs showed nothing: its host withheld 19 to 39% of the time, and not even 1.2 million devices became steady.

## The limit

| | Least | How it is counted |
|---|---|---|
| A step, p99 | 42.5 ms | The simulated home links alone, up and down. The judge computes that for each step |
| The simulator, in calm | 3.8 cores | 20 million readings a second at 190 ns: a device's arithmetic and cipher in columns, 80, and the kernel, 110 |
| The servers, in calm | 2.3 cores | 117 ns: the cipher for several keys at once, 22 to 33, and the kernel, 95 |

## Before the speed work

This is 0.6.0 with only the ranks and the first use of the wide cipher. Each row is one run. a3ccbe98 never became steady with 4 million, in `fleet` or `worst-day`.

| Build | Devices | Verdict | Simulator's lag p99, ms | Loop p99, ms | Drain, s | ns a reading: gateways, relays, controllers, aggregators, coordinators, simulator |
|---|---|---|---|---|---|---|
| a3ccbe98 | 2 million | Not live | 3.2 | 74.0 | 24.4 | 294, 67, 41, 30, 15, 909 |
| Before | 2 million | Pass | 3.7 | 83.0 | 6.6 | 293, 82, 41, 34, 14, 893 |
| Before | 4 million | Void, not live, late | 2,829 | Never | 31.4 | 569, 238, 79, 65, 24, 2,100 |

Cores with 4 million devices, as computing + kernel, and in brackets the cores' worth of threads that waited for a core:

| Seconds | Simulator | Gateways | Relays | The other three roles | On disk | Idle | Busiest thread |
|---|---|---|---|---|---|---|---|
| 0 to 7, calm with a step | 11.9 + 2.5 (5.8) | 3.9 + 1.2 (2.3) | 0.5 + 0.9 (0.7) | 0.9 + 0.3 (1.0) | 0.1 | 9.6 | A shard, 51% |
| 10 to 15, heatwave and storm | 18.1 + 1.6 (12.2) | 5.8 + 2.3 (16.5) | 1.0 + 0.8 (1.9) | 1.2 + 0.3 (3.6) | 0.2 | 0.1 | A shard, 92% |
| 25 to 45, all faults over | 19.0 + 3.4 (9.6) | 3.5 + 1.2 (5.4) | 1.2 + 1.6 (3.6) | 1.5 + 0.4 (3.9) | 0.1 | 0.0 | A shard, 92% |

Milliseconds from a step's first sample. A region has finished once 99% of its devices have:

| Step at, s | Typical device | Slowest 1% | Half of the regions | 90% | The last |
|---|---|---|---|---|---|
| 3 | 65 | 119 | 115 | 125 | 131 |
| 10.05 | 88 | 164 | 169 | 192 | 204 |
| 13 | 124 | 544 | 461 | 550 | 737 |
| 15.7 and later | Never | | | | |

**The machine is busy, and the simulator is two thirds of that.** Disks don't matter, and the tail between regions is a tenth of the time.

- Even with ten cores idle, a step takes 119 ms, against 67 with 2 million. Each step gives all 4 million devices a command at once.
- The heatwave and the storm add a third to the readings, but double the simulator's computing with 2 million, from 6.8 to 12.5 cores.
- The overload sustains itself. Twenty seconds after the last fault, the simulator still takes 22 cores, where calm takes 14, and the relays twice theirs: unacked devices retry and greet.

## Each step, on the same kind of machine

Single runs, on several hosts, so a tenth either way means nothing. The last column is the CPU time that the host withheld. Costs are in the order of the table above.

| Build | Adds | Drill, million devices | Verdict | Lag p99, ms | Loop p99, ms | ns a reading | Withheld, s |
|---|---|---|---|---|---|---|---|
| 5d9f599a | Rounds, terms, the sieve, distinct replays, a thread for votes | `worst-day`, 2 | Void, late | 5.8 | 109 | 342, 76, 43, 36, 14, 955 | 12 |
| | | `worst-day`, 3 | Void, not live | 1,600 | 1,433 | 354, 80, 41, 32, 12, 954 | 6 |
| | | `fleet`, 4 | Never steady | 351 | | | 10 |
| Then | [Stamps](stamps.md) and [plain visits](simulator-visits.md) | `worst-day`, 2 | Pass | 2.1 | 69.8 | 328, 80, 43, 36, 17, 853 | 2 |
| | | `worst-day`, 3 | Pass | 4.0 | 83.9 | 304, 62, 32, 26, 10, 731 | 22 |
| | | `fleet`, 4 | **Pass** | 3.5 | 76.7 | 299, 60, 27, 20, 8, 670 | 1 |
| 609377d6 | [Divided cores](dividing-the-cores.md), [the lane](backlog-lane.md), paced hellos, only the seats heard | `worst-day`, 4 | Void, late, but live | 1,638 | 157 | 301, 62, 28, 27, 9, 695 | 8 |
| | | `site-storm`, 1 | Pass | 1.7 | 69.7 | 465, 259, 121, 67, 37, 1,320 | 17 |
| d4f9b607 | [Spread prefetches](dropped-prefetches.md) | `worst-day`, 4 | Void, late | 1,754 | 175 | 297, 66, 29, 29, 10, 745 | 9 |
| | | `site-split`, 1 | Pass | 1.7 | 70.8 | 447, 281, 135, 72, 37, 1,297 | 34 |
| | | `direct-large` | Late | 2.9 | 226 | 3,791, 7,615, 383, 111, 172, 12,381 | 29 |
| A trial | Servers kept off the simulator's 18 cores | `worst-day`, 4 | Void, late | 451 | 130 | 252, 59, 27, 25, 9, 676 | 7 |
| | 20 cores, in two ways | `worst-day`, 4 | Never steady, twice | | | | 105, 12 |
| b4db21f9 | [Late devices](late-devices.md) | `worst-day` twice and `fleet`, 4 | Never steady | | | | 233, 168, 126 |
| bd2603f5 | The trial's split, and plain visits up to 1 s late | `worst-day`, 4 | Void, late | 643 | 153 | 267, 57, 23, 24, 9, 645 | 2 |
| | | | Void, late | 405 | 133 | 251, 59, 24, 24, 9, 677 | 6 |
| | | `fleet`, 4 | Pass | 2.1 | 75.7 | 238, 60, 26, 20, 9, 617 | 5 |
| A branch | [A swamped gateway drops what has waited](ordered-sockets.md) | `worst-day`, 4 | Void, and 66 million unacked | 2,022 | 1,119 | 336, 146, 46, 34, 15, 1,132 | 9 |
| | | `site-lost`, 1 | Pass | 1.6 | 75.3 | 400, 234, 100, 51, 32, 1,320 | 17 |
| f48db115 | The same, but only after an overflow | `worst-day`, 4 | Void, late, not live | 1,728 | 245 | 294, 66, 27, 28, 8, 756 | 2 |
| | | | **Pass** | 2.8 | 80.0 | 242, 52, 23, 20, 8, 600 | 1 |
| | | `worst-day`, 3 | Pass | 2.1 | 73.6 | 262, 62, 30, 25, 10, 660 | 7 |

The dropping was reverted in c375df1c, on the evidence of the one collapse, before f48db115's runs were in. So the one pass had it, and whether it helps or harms is open.

**A wrong guess.** Gateways were a fifth dearer in calm at 5d9f599a, and I suspected the wide cipher, the prefetches' level or the smaller reads. Each was switched back alone at 609377d6, in 12 s of `fleet` with 2 million.
All three were gains: 253 ns as built, 262 with prefetches into the first level, 273 with reads of 1 MB, and 341 with the crate's cipher. That last run lost 7 s to the host, and all three trials test a flag in each prefetch.

## After: the worst day that passed

| | Measured | The limit | Ratio |
|---|---|---|---|
| The worst step, p99 | 80.0 ms | 42.5 | 1.9 |
| The simulator, in calm | 11.5 cores | 3.8 | 3.0 |
| The servers, in calm | 6.6 cores | 2.3 | 2.9 |

| Seconds | Simulator | Gateways | Relays | The other three roles | On disk | Idle | Busiest thread |
|---|---|---|---|---|---|---|---|
| 0 to 7, calm with a step | 9.6 + 1.9 (0.9) | 3.3 + 1.1 (2.0) | 0.6 + 0.6 (0.4) | 0.8 + 0.3 (0.8) | 0.1 | 13.3 | A shard, 65% |
| 10 to 15, heatwave and storm | 16.3 + 2.4 (1.2) | 5.4 + 1.4 (14.4) | 0.7 + 0.7 (1.0) | 1.1 + 0.3 (2.8) | 0.2 | 3.1 | A shard, 91% |
| 25 to 45, all faults over | 9.4 + 2.0 (0.9) | 3.6 + 1.2 (2.1) | 0.5 + 0.5 (0.4) | 0.8 + 0.3 (0.7) | 0.3 | 13.1 | A shard, 64% |

| Step at, s | Typical device | Slowest 1% | Half of the regions | 90% | The last |
|---|---|---|---|---|---|
| 3 | 36.9 | 67.1 | 65.1 | 69.6 | 72.1 |
| 10.05, as the gateway dies | 44.1 | 77.4 | 72.7 | 80.9 | 83.2 |
| 13 | 45.3 | 80.0 | 72.7 | 82.9 | 87.4 |
| 15.7, after the controller's pause | 45.1 | 76.3 | 74.4 | 78.4 | 82.7 |
| 40 | 41.5 | 71.7 | 66.8 | 74.9 | 75.3 |

The tail from 90% of the regions to the last is under 5 ms. The last region differs from step to step, so it is no slower part and has no more work. I take it for waiting for a core, but did not trace that.

## The last code, in turns with a3ccbe98

This is 71da4a6c, on a Zen 3. The first rows are 12 s of `fleet`, and all passed.

| | a3ccbe98 | 71da4a6c | Medians' ratio |
|---|---|---|---|
| Million readings a server CPU-second, 1 million devices | 1.60, 1.60, 1.52 | 1.45, 1.54, 1.44 | 0.91 |
| The same, 2 million. The host withheld 32, 8, 1 s and 1, 1, 26 s | 2.04, 2.09, 2.18 | 2.26, 2.30, 1.96 | 1.08 |
| The simulator's ns, 2 million | 985, 969, 935 | 742, 770, 813 | 0.79 |

With a million, gateways cost the same as before, relays 152 ns against 129, and aggregators 76 against 54. The aggregators' rise is not traced; their memos are new.
`worst-day` with 4 million and the seeds 7301 to 7303 was void each time, with loops of 198, 2,137 and 150 ms, while the host withheld 7, 95 and 10 s. All were safe, and left nothing unacked.

| `drills/overload`, three runs side by side | Result |
|---|---|
| `pause`, at 61 to 65% load. All void, with a lag of 13 to 19 ms | Drained in 20.5, 22.2 and 18.6 s. Live again after 15.5, 15.1 and 12.5 s. An old reading cost 0.83, 0.76 and 0.65 of a live one. No owner moved |
| Ten times the frames, at 71% load | 99.6, 100 and 100% of the worst second's live readings on time. Unmarked: 37, 50 and 61% |
| Ten times the devices | 9, 6 and 9% of capacity on time, with over 1,100 feeders starved. Afterwards the worst second had 79 to 86%, and the peak was 1.3 to 1.7 GB |

## With cheaper devices in trouble

This has the changes of [simulator-storm.md](simulator-storm.md), and bundles of 36 ms still. Each row is `worst-day` with 4 million devices and a new seed, on a Zen 3.

| The simulator's cores | Verdict | Lag p99, ms | Loop p99, ms | ns a reading | Withheld, s |
|---|---|---|---|---|---|
| 18, with the first change only | Never steady, nor was `fleet`, nor 71da4a6c | | | | 719 to 879 |
| 18 | Never steady | | | | 281 |
| 20, a trial | Void, not live, late | 1,766 | 357 | 267, 83, 29, 32, 9, 926 | 309, but 0.1 of a core from time 0 to the end of the day |
| 18 | **Pass** | 2.5 | 98.3 | 242, 55, 24, 22, 9, 592 | 21 |

| Seconds of that pass | Simulator | Gateways | Relays | Idle |
|---|---|---|---|---|
| 0 to 7, calm with two steps | 9.7 + 2.3 | 3.6 + 1.1 (2.3) | 0.7 + 0.6 | 12.6 |
| 10 to 15, heatwave and storm | 15.4 + 2.7 | 5.6 + 1.4 (15.8) | 0.7 + 0.7 | 3.4 |
| 17 to 18, heatwave and flood | 12.8 + 2.4 | 5.1 + 1.0 (2.5) | 0.6 + 0.6 | 6.6 |
| 18 to 25, heatwave | 11.1 + 2.2 | 4.2 + 1.2 (2.1) | 0.6 + 0.6 | 10.5 |
| 25 to 45, all faults over | 9.2 + 2.2 | 3.6 + 1.2 (2.1) | 0.6 + 0.6 | 13.0 |

Its steps took 69 to 74 ms, but for 98 and 89 in the storm. **More cores for the simulator are worse:** with 20, gateways got 5.5 cores and not 7, acks came late, and the simulator took 22 cores until the end.

### With bundles of 72 ms

This is 7bea9415, three times in a row with new seeds. **None passed.**

| Verdict | Lag p99, ms | Loop p99, ms | ns a reading | The simulator's cores: calm, storm | Idle in the storm | Withheld, s |
|---|---|---|---|---|---|---|
| Void, not live, late | 640 | 124.6 | 267, 58, 22, 25, 8, 624 | 10.9, 19.2 | 2.1 | 4 |
| Void | 11.2 | 83.7 | 234, 52, 21, 20, 8, 543 | 10.5, 16.2 | 4.9 | 12 |
| Void | 9.9 | 76.0 | 228, 50, 21, 19, 8, 528 | 10.4, 15.9 | 5.9 | 1 |

In the last two only the bundles were late: 17 ms at p99, against 2.25 for samples. A bundle counts as late whole if one of its frames missed the last. I suspect devices at 50 ms, which now have two samples in a sweep:
if the first ends a device's quiet, the second gets an alarm that is already past, and misses the bundle. Mending that ended the lateness.

## All three together

These are `worst-day` with 4 million devices and new seeds, on a Zen 3. The host changes from row to row.

| Build | Verdict | Lag p99, ms | Loop p99, ms | The simulator's ns | Withheld, s |
|---|---|---|---|---|---|
| 7cbe0497, seeds 8401 to 8403 | All void | 1,818, 170, 586 | 241, 113, 136 | 841, 684, 707 | 42, 6, 3 |
| With [quicker turns](turns-that-follow-the-link.md) | All void | | 152, 174, 166 | | |
| With those, [bundles of 72 ms and the simulator's mend](longer-bundles.md#the-second-try). The first ran under `perf` | **Four passes** | 2.5, 2.3, 2.5, 2.5 | 91.3, 77.9, 97.9, 95.7 | 538, 523, 541, 532 | 1, 2, 4, 2 |
| The same, with a prompt commit of 74 ms and the trials below | Never steady twice, stopped after 135 s, and void | 1,690 in the last | 254 | 852 | 353, 263, 201, 82 |

`fleet` with 4 million passed on 7cbe0497 at 79.3 ms, with 2.76 million readings a CPU-second and 406 MB. Its costs were 249, 60, 26, 20, 8 and 587 ns. With the quicker turns it passed at 75.8 ms.
The bundles and the mend were not timed apart on this code. Bundles halve the trains for both sides, so part of the gain is the simulator's.

### Why a step in the storm takes over 85 ms

Eight runs had a harder day of 19 s, with six edges in the storm in place of four, on a host that was a tenth slower. **None passed, and seven collapsed.** So the margin is about that thin.

In the one that held, the time went into sensing. A region's command was signed 22 ms after most steps, and reached the simulator's shards 1 to 4 ms later. In the step that took 107 ms, the median region's was signed after 33 ms and the last one's after 78.
A controller's thread ran for 23% of the time and waited for a core for 18%, and a relay's thread for votes for 8 and 7%. Whether those waits or late votes made that step slow was not traced.

| Trial | Runs that held | A guess, and what came of it |
|---|---|---|
| As built | 1 of 2. The host withheld 59 s from the other | The controllers' witness lines might wait for the disk. In the run that held, the slowest took 2 ms |
| Short slices for controllers, links and the simulator's spare threads | 0 of 1 | Controllers waited no less. The spare threads took 2.6 cores, not 1.6, and gateways got 6.4, not 7 |
| That, and gateways under `SCHED_IDLE` | 0 of 2 | It halved the control path's waits, but gateways got under 6 cores |
| Short slices, and five cores for the control path, two of them its own | 0 of 1 | Its waits grew by half, and a calm step took 87 ms |
| Short slices, and spare threads that help from 3 ms of lag, not 1.5. Once with `SCHED_IDLE` | 0 of 2, one with 43 s withheld | No sign of a gain |
| Short slices without the spare threads, and those 7 nicer | Unknown | These are the four runs above, from which the host withheld too much |

None was kept. All six trials that collapsed favoured the spare threads, so they say little about the other changes. Each was a few lines, and 5b75ddb8 in the history has them as switches.

## The last build

This is 53a4524b, on a Zen 3. **The aim was three passes in a row within 85 ms, and it is missed.**

| Drill with 4 million, and seed | Verdict | Lag p99, ms | Loop p99, ms | ns a reading | Withheld, s |
|---|---|---|---|---|---|
| `worst-day`, 25513 | Void, late | 445 | 142.9 | 279, 62, 24, 26, 9, 671 | 17 |
| 23306 | Pass | 2.6 | 93.1 | 241, 54, 23, 20, 8, 562 | 11 |
| 20466 | Pass | 2.9 | 85.5 | 249, 56, 24, 22, 8, 578 | 26 |
| 70548, on another host | Late | 2.8 | 100.7 | 239, 51, 21, 20, 8, 537 | 53, but none from time 0 to the end of the day |
| `fleet`, 33481 | Pass | 1.9 | 69.0 | 217, 55, 23, 17, 7, 514 | 1 |

These are the cores of the late run:

| Seconds | Simulator | Gateways | Relays | The other three roles | Idle | Steps' p99, ms |
|---|---|---|---|---|---|---|
| 0 to 7, calm | 8.4 + 1.5 (0.9) | 3.2 + 1.0 (1.2) | 0.6 + 0.5 (0.4) | 0.7 + 0.2 (0.6) | 15.4 | 69, 69 |
| 7 to 10, heatwave | 10.3 + 1.4 (1.0) | 4.2 + 1.7 (2.8) | 0.5 + 0.6 (0.4) | 0.7 + 0.3 (0.8) | 12.1 | |
| 10 to 15, and the storm | 16.4 + 1.9 (1.4) | 5.2 + 2.5 (21.0) | 0.8 + 0.7 (1.5) | 1.2 + 0.4 (3.7) | 2.5 | 65, 101 |
| 15 to 17, and the pause | 15.3 + 2.1 (1.2) | 5.9 + 1.6 (11.0) | 0.7 + 0.7 (1.0) | 1.0 + 0.3 (2.2) | 3.7 | 87 |
| 18 to 25, heatwave | 10.3 + 1.7 (1.0) | 4.2 + 1.0 (1.4) | 0.5 + 0.6 (0.4) | 0.8 + 0.3 (0.7) | 12.1 | 69 |
| 25 to 45, all faults over | 8.5 + 1.6 (0.9) | 3.6 + 1.1 (1.3) | 0.5 + 0.5 (0.4) | 0.8 + 0.2 (0.7) | 14.7 | 72, 68 |

## What stands in the way

- **The storm leaves 2.5 to 5.6 cores, and the state is not stable.** Gateways wait for cores, their acks come late, and devices without acks cost the simulator more.
- **The prompt commit of 74 ms may have cost some of that margin.** Gateways that wait for cores then send more acks. The four passes of four had 110 ms, but also a quieter host, and the two were not timed in turns.
- **New memory in the storm.** In the profiled run, gateways spent 0.6 cores clearing pages then, against 0.06 in calm. That was the first run of a fresh VM, where a page's first touch may cost more.
- **The simulator's calm cost is 514 ns,** where the aim was 400. Sampling has 1.2 of its 9.5 cores, commands 1.0 and the kernel 1.75.
- **The servers' fixed cost for 2,400 feeders is untouched,** so [they are only a little cheaper](servers-against-0.5.md#the-last-build) than a3ccbe98's.
- **Some backlog drains slowly.** The drain takes about 24 s in most runs, against 6.6 s in the first run that passed. It is not traced.
