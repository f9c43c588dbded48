# The figures of 0.5

New is ca552d25, old is 1d9787c (0.4), and base is f4adfca. Each was built with its own release profile. They ran in the order below, through `drills/measure`, on
an otherwise idle VM with 32 vCPUs of a Zen 3. Each drill had its own network namespace. `steady` had 16 cores, while the liars ran on the other 16. Live batches are off.

| Aim | Result |
|---|---|
| Twice 0.4's readings a CPU-second | **Missed.** 1.52 in the storm, by medians. 1.81 and 1.64 at half of the fleet, where all of 0.4's runs are void. The second pair was too disturbed to compare |
| The same with sealing | **Not shown.** Both runs are void |
| 4 million devices on one machine | **Missed,** and not run again on this commit |
| `steady` gets no slower | 59.9 against 59.5 ms at the median. One run took 61.9 |
| Liars move no region | Six runs of six pass |

[last-bottlenecks-of-0.5.md](last-bottlenecks-of-0.5.md) has the profiles and the attempts behind the misses.

## Every run

All were safe. Times are p99, and the roles' columns are ns a reading. Steal is the processor time that the host withheld from the whole VM.

| Build | Drill | Verdict | Lag, ms | Loop, ms | Raw, ms | Ack, ms | Window, ms | Drain, s | Unacked | Largest server, MB | Million a CPU-second | Gateway | Relay | Controller | Aggregator | Coordinator | Simulator | Steal, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| base | fleet, 2,000,000 | void, late | 16.6 | 132.0 | 132.0 | 496 | 573 |  | 0 | 52 | 1.35 | 537 | 94 | 61 | 36 | 14 |  | 24 |
| old | fleet, 2,000,000 | void | 8.1 | 70.3 | 70.3 | 528 | 792 |  | 0 | 278 | 1.44 | 339 | 154 | 114 | 48 | 41 |  | 6 |
| new | fleet, 2,000,000 | pass | 3.8 | 67.3 | 67.3 | 872 | 697 |  | 0 | 348 | 2.60 | 233 | 73 | 38 | 27 | 13 | 856 | 2 |
| old | storm | pass | 1.9 | 63.4 | 63.4 | 11,207 | 29,764 | 6.4 | 0 | 390 | 1.66 | 397 | 105 | 46 | 24 | 31 |  | 1 |
| new | storm | pass | 1.7 | 65.3 | 65.3 | 2,671 | 2,323 | 2.2 | 0 | 368 | 2.49 | 293 | 53 | 23 | 16 | 16 | 1,123 | 1 |
| new | fast-liars | pass | 1.1 | 59.9 | 59.9 | 844 | 539 | 0.0 | 0 | 72 | 0.54 | 372 | 486 | 463 | 202 | 314 | 3,492 | 0 |
| old | steady | pass | 1.2 | 59.4 | 59.4 | 518 | 592 |  | 0 | 79 | 0.71 | 318 | 545 | 290 | 102 | 156 |  | 0 |
| new | loud-liar | pass | 1.1 | 59.2 | 59.2 | 848 | 562 | 0.0 | 0 | 58 | 0.09 | 1,641 | 3,164 | 2,742 | 1,447 | 1,992 | 9,582 | 0 |
| new | steady | pass | 1.3 | 59.5 | 59.5 | 860 | 567 |  | 0 | 88 | 1.19 | 246 | 222 | 158 | 95 | 122 | 1,220 | 0 |
| base | fleet, 2,000,000 | void, late | 14.9 | 133.4 | 133.4 | 494 | 573 |  | 0 | 51 | 1.41 | 515 | 89 | 58 | 34 | 14 |  | 31 |
| old | fleet, 2,000,000 | void, not live, late | 1,612.8 | 2,701.3 | 2,701.3 | 34,079 | 72,387 |  | 50,550,882 | 571 | 0.39 | 909 | 841 | 324 | 298 | 200 |  | 963 |
| new | fleet, 2,000,000 | void, late | 7.1 | 100.5 | 100.5 | 885 | 768 |  | 0 | 354 | 2.13 | 289 | 86 | 46 | 33 | 17 | 1,008 | 105 |
| old | storm | pass | 2.5 | 78.3 | 78.3 | 13,631 | 28,546 | 8.9 | 0 | 461 | 1.47 | 456 | 115 | 49 | 28 | 35 |  | 37 |
| new | storm | pass | 1.8 | 65.9 | 65.9 | 2,851 | 2,648 | 2.3 | 0 | 364 | 2.37 | 309 | 56 | 24 | 18 | 16 | 1,170 | 1 |
| new | fast-liars | pass | 1.1 | 57.1 | 57.1 | 844 | 540 | 0.0 | 0 | 74 | 0.56 | 362 | 489 | 450 | 186 | 311 | 3,437 | 0 |
| old | steady | pass | 1.2 | 59.5 | 59.5 | 522 | 604 |  | 0 | 81 | 0.73 | 313 | 538 | 275 | 92 | 149 |  | 0 |
| new | loud-liar | pass | 1.1 | 59.8 | 59.8 | 852 | 541 | 0.0 | 0 | 58 | 0.09 | 1,565 | 3,144 | 2,799 | 1,519 | 1,959 | 9,252 | 0 |
| new | steady | pass | 1.3 | 61.9 | 61.9 | 860 | 564 |  | 0 | 88 | 1.20 | 240 | 221 | 159 | 94 | 122 | 1,221 | 0 |
| base | fleet, 2,000,000 | void, not live, late | 17.3 | 141.6 | 141.6 | 492 | 537 |  | 0 | 56 | 1.41 | 514 | 90 | 58 | 35 | 14 |  | 59 |
| old | fleet, 2,000,000 | void | 5.1 | 67.1 | 67.1 | 522 | 714 |  | 0 | 257 | 1.58 | 312 | 142 | 101 | 42 | 36 |  | 4 |
| new | fleet, 2,000,000 | pass | 3.4 | 71.6 | 71.6 | 872 | 714 |  | 0 | 349 | 2.59 | 233 | 74 | 38 | 27 | 14 | 884 | 2 |
| old | storm | pass | 1.9 | 63.4 | 63.4 | 11,600 | 30,871 | 7.6 | 0 | 389 | 1.60 | 409 | 110 | 47 | 24 | 33 |  | 1 |
| new | storm | pass | 1.8 | 63.7 | 63.7 | 3,047 | 2,707 | 1.7 | 0 | 373 | 2.43 | 299 | 55 | 24 | 17 | 16 | 1,153 | 1 |
| new | fast-liars | pass | 1.1 | 60.0 | 60.0 | 844 | 557 | 1.4 | 0 | 70 | 0.54 | 383 | 517 | 456 | 190 | 319 | 3,684 | 0 |
| old | steady | pass | 1.2 | 59.9 | 59.9 | 518 | 582 |  | 0 | 79 | 0.69 | 335 | 566 | 303 | 98 | 156 |  | 0 |
| new | loud-liar | pass | 1.1 | 60.3 | 60.3 | 852 | 564 | 2.4 | 0 | 58 | 0.09 | 1,668 | 3,296 | 2,867 | 1,436 | 1,992 | 9,582 | 0 |
| new | steady | pass | 1.4 | 59.9 | 59.9 | 860 | 565 |  | 0 | 88 | 1.17 | 250 | 220 | 171 | 91 | 120 | 1,252 | 0 |
| new | heatwave | pass | 4.0 | 78.6 | 78.6 | 1,974 | 2,167 | 5.4 | 0 | 459 | 3.13 | 250 | 32 | 14 | 14 | 9 | 874 | 9 |
| new | site-lost, 1,000,000 | pass | 1.7 | 70.0 | 208.4 | 1,024 | 1,528 | 4.9 | 0 | 272 | 1.51 | 322 | 197 | 80 | 37 | 26 | 1,487 | 3 |
| new | site-split, 1,000,000 | not live | 2.0 | 72.0 | 72.0 | 1,073 | 1,750 | 2.4 | 0 | 269 | 1.18 | 402 | 240 | 116 | 56 | 37 | 1,573 | 14 |

**`site-split` had 16 needless reversions.** The first came at 53.466 s, on feeder 60, 18 s after the cut had healed. That is not traced, and the record was not kept.

Time ran out before `site-storm`, `worst-day` and the fleets above 2 million. So the largest fleet that passes was not found. An earlier commit was void at 3 million.

## The long runs, which are void

They ran on a Zen 5 that was heavily loaded, with compilers on the drills' own cores. Both builds had 16 codegen units, but one for the new gateway. **They rank nothing.**

`soak.toml` with 150,000 devices never became steady: its simulator got 0.8 of the drill's six cores. `sealing.toml` ran side by side, on three cores each. Both were safe, but void, not live and late.

| Build | Lag, ms | Edges' loop, ms | Ack, s | Unacked | Needless reversions | Million a CPU-second | Gateway, ns |
|---|---|---|---|---|---|---|---|
| old | 1,312 | 66, 67, 108, 99 | 245 | 37,512,774 | 3,286,120 | 0.51 | 1,181 |
| new | 1,363 | 60, 62, 7,492, 84 | 39 | 0 of 723 million | 1,176,674 | 1.32 | 258 |

## Interfaces

These are single timings of f82a7ae1 with 16 codegen units, on crowded cores, so they are upper bounds. `nordlicht up` had 60,000 devices on 35 feeders, and a range is 19 minutes unless stated.
0.4's are from an earlier trial of that size on another busy machine. [The table below](#the-interfaces-shorter-requests) has shorter trials of the final code.

| Request | 0.4 | Now |
|---|---|---|
| `status` | 0.06 s | 0.09 s |
| API, all feeders' windows at 200 ms | 59,000 rows a second | 293,000. It was 65,000 for two minutes of a cluster that had just started |
| API, a region at 200 ms, 1 s and 1 min | 0.21, 0.05, 0.02 s | 0.12, 0.06, 0.02 s |
| API, a week of minutes for a region of 200 feeders, in a drill with `history`, three times | | 0.13 to 0.15 s |
| API, one device | 6,100 rows a second | 15,700 |
| API, six sealed hours of one device, in such a drill, 15 times | | 0.24 to 0.95 s, so **a day within a second is missed** |
| `export windows --step 1min`, to now | 54 s | 0.21 s |
| `export windows`, to now, as Parquet | 0.6 s | 3.1 s, of which 1.5 s is a wait for the last window |
| `export readings`, 5 minutes as Parquet | 11 s | 5.6 s |
| `export readings`, 1 minute as CSV | 3.6 s | 7.2 s |
| `export readings`, one feeder's last 10 s | 1.5 s | 1.6 s |
| `report`, the last hour | 1.2 s | 1.2 s |
| `device-keys` | 9 µs a device | 19 µs |

## The interfaces' shorter requests

These times are upper bounds, from a busy Zen 5 and a build with 16 codegen units. The last two rows are three queries each, in a drill with a `history`.
The others ran once against `nordlicht up --devices 60000`.

| Request | Seconds |
|---|---|
| `status` | 0.08 |
| `enrol`, a million devices | 2.7 |
| `export readings`, 18 million as CSV | 3.4 |
| `export readings`, 16.5 million as Parquet | 1.6 |
| `report` or `export windows` of the last minute, which wait for the newest window | 1.3 to 1.5 |
| API, a minute of all 35 feeders' windows | 0.14 |
| API, a week of minutes for a region of 200 feeders | 0.16 to 0.19 |
| API, six hours of one device. Its whole feeder of 1,700 is read | 0.70 to 0.86 |
