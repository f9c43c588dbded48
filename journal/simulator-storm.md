# The simulator in a heatwave, and a calm visit that would not shrink

## The problem

The worst day with 4 million devices passed one run in seven. The simulator took 11.5 cores in calm, and the heatwave alone added 4.6 to 8 for a quarter more readings. The aim was 400 ns a reading, from 617.

**The heatwave now adds 1.9 cores. The calm cost has not moved, so the aim is missed:** 592 ns over a worst day, against 600 in the one earlier pass. The floor is still about 190.
[where-the-time-goes.md](where-the-time-goes.md) has the runs.

## How it was measured

| | |
|---|---|
| **Instructions** | callgrind on the fleets of `shard/count.rs`, a reading, without the cipher. Their stand-in gateway sends no summaries, and every eighth device is traced |
| **Profile** | `perf` on a sixth of the worst day, on 8 vCPUs of a Zen 4 whose host withheld a fifth of the machine. Both runs were void, and one collapsed, which showed what a late fleet pays for |

No change was timed alone at full size.

## What made devices in trouble dear

A device at 50 ms holds 20 readings between two acks, and hundreds once one is lost. All that asked about them walked them.

| Was | Profile, thousandths of a core | Is |
|---|---|---|
| Each summary worked out the prints of up to 100 readings, only to find one missing | 429 of 4,290 in the collapse | The fingerprint's low byte counts such readings, so that is compared first |
| "Has any a verdict?" and "Is any overdue?" walked the backlog in every window | 33 and 120 | `Holding` keeps the oldest time, and the place from which none has a verdict |
| A search by halves, with a trip to memory for each step | 84 | It first tries the place that the interval gives |
| A long backlog lay outside its home, and each sample touched both of its ends | About 70 in waits | The newest six lie inside, and move out together |
| The first flood grew a table of 160 bytes for every home of the shard, 640 MB in all. Backlogs then needed fresh pages | 249 in the kernel, zeroing pages | Four bytes a home, and 160 for one that floods |
| A flood sealed its readings one by one | 39, with joins | Together. Not measured |

The first three rows were not profiled again. The heatwave's gain at full size is theirs and the fourth's together.

Every sweep was also followed by an empty one, since readings that had just left still named its time. And acks waited in a pool, at a miss each. A home's first now has a place beside its neighbours'.

## What failed in calm

| Instructions a reading | Sample, link and record | Acks | Commands |
|---|---|---|---|
| Before: one loop | 865 | 385 | 401 |
| Three loops without calls | 908 | 376 | 365 |
| Five loops, each also built for AVX2 ("Finish a round's visits in their order, and walk no long backlog for nothing") | 886 | 378 | 369 |
| Without AVX2, and with the usual ack in one pass | 902 | 332 | 381 |
| **The ways out of the sample's loop as real cold calls** | 862 | 332 | 381 |
| The record's sums in columns ("Sum a run's samples up in columns") | 937 | | |

- **Short loops, again.** [An earlier entry](simulator-visits.md#what-failed) had found no gain, and I thought that it had not hoisted enough. What the loops save in spills goes into the lists between them. They stayed, because a sweep's frames now go straight into
  their bundle, which saved about 50 instructions that the table leaves out.
- **`cold_path()` reaches only the branches of its own function.** The twenty checks that are inlined from the library each counted as a toss-up, so the compiler took the usual way for the rarest. A call of a `#[cold]` function mended that.
- **Columns.** The compiler made no vector loop of the sums. I suspect their bytes and shifts. At best that would have saved 25, since filling the columns costs 84 of the 146.

## Not built: firmware in columns

A host could take samples by a plan that the firmware hands it, and tell it afterwards. But seven in eight readings are followed by a command or an ack, which needs the firmware up to date.
So columns pay only if commands and acks are columns too, and dating a command is 64-bit division on five clocks. That is a second firmware.

## The bug of the long stall

After 0.7 s all devices greet at once, and a concentrator holds back the hellos that come last. The plain visit finished its homes first and woke the others afterwards, so other hellos came last than with the general wake alone.
Those devices then set their clocks from another round trip. Both orders are right, and no reading was wrong. A round now finishes its homes in the order of their visits, and the test has six times for the stall.

## What stands in the way

- **The storm adds 4.7 cores to the heatwave,** of which the flood has about 1.9. Each burst is answered by a route, which is a visit on the real clock.
- **A fleet without acks still costs more,** about 800 instructions a reading for joins and their planning, before the routes. So a late simulator is less dear than it was, but no cheaper than a punctual one.
- The kernel's 2.2 cores are untouched.
