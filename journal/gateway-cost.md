# Halving the gateway's cost: a miss

The goal for 0.5 was half of 0.4's CPU time for each reading. **The gateway takes about 0.8 of it.** Loads by seat, report
editions and acks that repeat had first made it 1.3 times as dear. [gateway-speed.md](gateway-speed.md) has the earlier work.

## The result

`fleet.toml` with 2 million devices, cut to 20 s, on 32 vCPUs of an EPYC. The runs alternated, under `perf record` at 499 Hz.
Both builds had one codegen unit for the gateway's crate, and 16 for the others.

| | Gateways, ns a reading | Seconds that vCPUs waited for the host | Verdicts |
|---|---|---|---|
| 0.4.0 | 371, 363, 341 | 92, 243, 81 | All safe and none on time. The first was not live |
| With the changes below | 291, 338, 273 | 1, 160, 0 | All safe. The second was neither live nor on time |

All six runs were void, because the simulator was late. The medians' ratio is 0.80, but the host disturbed 0.4 more. On a quiet host it had
taken 326 to 335 ns, in runs of 30 s, which would make the ratio 0.83 to 0.88. A reading takes 2.95 bytes of log in both.

## What each change gained

These are profiles of two gateways with 140,000 devices and 84 feeders each, on four cores that the whole drill shared. Those runs were void too.
Repeated runs differ by 7%, so a function's own time says more than the total. Figures are ns a reading.

| Evidence | Change | Gain |
|---|---|---|
| Half of `take_slot` waited on two loads from a seat that had been prefetched. It had 24 bytes, so one in four straddled two cache lines | A seat's report and newest reading take 16 aligned bytes (`live/latest.rs`) | `take_slot` 81 to 45 |
| Summing loads branched on each seat's mode and class, twice for each reading | 32-bit sums without branches, 512 seats at a time, which the compiler vectorises | 28 to 10. With the row above, the gateway went from 357 to 296 |
| Acks and rows were built on the stack field by field and then copied, which stalls. A commit hashed its rows twice | Write both in place, and hash once | Drafting 19 to 8, and `take_slot` 45 to 40. The total's gain was within the noise: 296 and 286 before, 268 and 288 after |
| Strays were a second caller of the cipher, so the hot loop did not get it inlined | They call another copy | Not timed alone. `take_slot` with its cipher took 71 to 75 here, and 62 to 65 in the large drill's quiet runs |
| Each turn, and five passes of each tick, walked all feeders of the cluster | A list of those that take readings. The coordinators' word is passed on only when it changes | Not timed alone. `follow_enrolments` took 2 to 3 in the large drill, and is now under 1 |

The third row was timed with the fingerprint kept beside the seat's key. Dense acks then needed those bytes, so it now comes out of the pass that makes the summaries.

I had expected the sum of the loads to be the dear part of loads by seat. Their layout cost twice as much, in another function.

## What is left

The best of the large drill's runs:

| Part | ns |
|---|---|
| Kernel: sockets and waking 46, links 11, the log 8 | 64 |
| Opening and taking a frame | 62 |
| Sealing acks | 19 |
| Drafting acks, with their summaries | 20 |
| Encoding | 18 |
| Copying memory, and the allocator | 12 |
| Splitting datagrams, and warming their feeders | 9 |
| Loads | 8 |
| The links' thread, outside the kernel | 6 |
| All else, at most 3 each | 55 |
| All | 273 |

Half of 0.4 is about 165 ns there. The kernel, and the cipher at its speed in a loop of its own, take 115 of those. So all the rest would have to fall from 158 to 50.

Much of the cost does not depend on the readings. Six gateways with 171 feeders each, and only 20 devices on a feeder, took a tenth of a core each while being profiled.
At half of the fleet that is up to 137 ns a reading. About a third of it is the threads of the links and the log, a quarter the main thread's system calls and wake-ups, and the rest is spread
thinly over code and data that are cold after each sleep. A bare gateway without sockets has none of this. The next step is therefore fewer wake-ups, messages and
small allocations for each commit, or fewer and fuller gateways.

## Tried, and not kept

**The cipher,** in a loop of its own over 4,096 keys:

| | Open 6 bytes | Seal 26 bytes |
|---|---|---|
| The length is not a constant | 49 | 41 |
| It is, as in the product | 34 to 35 | 31 to 38 |
| Two set-ups and then two ends, or the next set-up before this end | 33 to 35 | |
| Eight set-ups and then eight ends | 43 to 55 | 35 to 49 |
| Bodies copied before, and read after, 16 frames | 34 | |
| Fat LTO, everything inlined, and all of the processor's instructions | 28 | 28 |

No order of the calls makes frames overlap more than the processor does by itself. An ack's body of 32 bytes would be sealed 2 to 4 ns sooner than one of 26, but has 6 more bytes to send.

**Sleeping 12 ms between batches,** not 6. The main thread took 223 ns against 234, and the gateway 269 and 272 against 268 and 288. A commit waits for
up to three sleeps, and windows in the large drill are already 680 to 700 ms old at p99, so 3% is not worth it.

**Other sums of the loads,** in ns a seat with a warm cache: masks 2.8 (kept), conditional moves 4.2, a copy into columns first 3.5, and a scalar sum for each
mode and class 4.2. With AVX2 the masks take 1.7, which is under 1% of a gateway, and would need a second version of the function.

## Not built

Intake and encoder were not laid out anew around columns by seat. Rows cost their write, the grid (6 ns) and the summaries' pass (6 ns), so I estimate that columns would save 20 to 25 ns with
a vectorised encoder. That alone would not reach the goal, and late and fast readings would still need rows. A batch is still taken one reading at a time.
