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
