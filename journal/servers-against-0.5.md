# Servers 1.5 times as cheap as a3ccbe98's: a miss

**In [the last build](#the-last-build), a server CPU-second acks 1.03 times a3ccbe98's readings with a million devices, and 1.16 times with two.**

Before the longer bundles, in the one pair of runs on a quiet host the ratio was 1.01 with a million devices, and 1.02 with two. Gateways were 5 and 4% cheaper.

These are 12 s of `drills/fleet.toml`, with the two builds in turns on 32 vCPUs of an AMD EPYC. Both are release builds, with 16 codegen units for the crates that do no work for each reading.

| Million devices | Build | Million readings a server CPU-second | ns a reading in the third run: gateways, relays, controllers, aggregators, coordinators | The host withheld, s |
|---|---|---|---|---|
| 1 | a3ccbe98 | 1.08, 1.28, **1.62** | 318, 129, 93, 49, 27 | 191, 131, 1 |
| 1 | 9d740d97 | 1.10, 0.95, **1.63** | 302, 141, 81, 63, 25 | 131, 172, 0 |
| 2 | a3ccbe98 | Never steady, 1.82 (void), **2.41** | 251, 76, 46, 27, 14 | 246, 86, 2 |
| 2 | 9d740d97 | 1.64, 2.01, **2.45** | 241, 81, 41, 31, 13 | 159, 68, 0 |

All runs passed but the two that are marked. Those of 9d740d97 had acks within 868 to 889 ms at p99, and windows within 591 to 671.
The medians' ratio with a million is 0.86, but those two runs each lost over two minutes to the host.

[71da4a6c](where-the-time-goes.md#the-last-code-in-turns-with-a3ccbe98) had ratios of 0.91 and 1.08, in other runs. The two were not timed in turns, so **the changes between them have no confirmed gain as a whole.**

| Change | Its own gain | In 9d740d97 |
|---|---|---|
| [Bundles of 72 ms](longer-bundles.md) | About 17 ns with a million devices | No |
| [Real loads before the work](loads-before-work.md) | 8% of the main thread outside the kernel, in one noisy run with those bundles | Yes, but shorter trains seldom load all seats, which was the part that gained |
| [A gateway reads its own streams](fewer-wakings.md) | Not timed | Yes |

## A wrong guess

From profiles on a busy machine I had expected gateways to become 15 to 20% cheaper. That counted the longer bundles, and an estimate for the streams. A busy machine also makes each miss and each waking dearer, and so overstates what removing them gains.

## The last build

This is 53a4524b, in turns with a3ccbe98 on a Zen 3. Both are plain release builds, and each pair had one new seed. All 18 runs passed.

| Drill | Build | Million readings a server CPU-second | Gateways, ns | The simulator, ns | Loop p99, ms | Ack p99, s | Withheld, s |
|---|---|---|---|---|---|---|---|
| 12 s of `fleet`, 1 million | a3ccbe98 | 1.47, 1.55, 1.55 | 357, 331, 331 | 1,348, 1,281, 1,280 | 66, 65, 67 | 0.87 | 9, 1, 1 |
| | 53a4524b | 1.60, 1.64, 1.48 | 303, 297, 328 | 1,027, 1,024, 1,128 | 64, 62, 63 | 0.91 | 1, 0, 6 |
| The same, 2 million | a3ccbe98 | 2.04, 2.06, 2.21 | 303, 299, 278 | 992, 996, 939 | 76, 76, 74 | 0.88 | 9, 8, 2 |
| | 53a4524b | 2.34, 2.44, 2.38 | 247, 239, 242 | 709, 675, 692 | 62, 67, 63 | 0.90 | 2, 0, 1 |
| `storm` | a3ccbe98 | 2.24, 2.01, 2.11 | 322, 354, 339 | 1,219, 1,427, 1,329 | 64, 66, 64 | 3.1, 7.5, 4.0 | 2, 12, 3 |
| | 53a4524b | 2.31, 2.35, 2.40 | 308, 304, 294 | 913, 921, 895 | 62, 63, 63 | 2.5, 2.6, 2.6 | 2, 1, 1 |

The host withheld more from a3ccbe98's runs. In the quietest pair with 2 million the ratio is 1.08. With a million, the largest server took about 300 MB, against 240 to 260.

## What stood in the way of 9d740d97

The aim needs 411 ns in all with a million devices, where they take 612, and 277 with two, where they take 407. No function but the intake has over 3% of a gateway.
The largest steps left each give something up or write logic twice: planes by seat (25 to 35 ns), [loads at half the rate](aggregator-cost.md) (about 50 with a million), and the longer bundles. All three are estimates, and together they would not reach the aim.
