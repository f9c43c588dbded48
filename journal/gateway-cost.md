# Halving the gateway's cost: a miss

The goal for 0.5 was half of 0.4's CPU time for each reading. **The gateway takes about 0.8 of it.** Loads by seat, report
editions and acks that repeat had first made it 1.3 times as dear. [gateway-speed.md](gateway-speed.md) has the earlier work, and [gateway-columns.md](gateway-columns.md) the later.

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
thinly over code and data that are cold after each sleep. A bare gateway without sockets has none of this. The next section takes that cost apart.

## The fixed cost

**A nearly idle gateway takes 6 to 7% of a core, and no single part of that is large. None of it has been removed.** This is `fleet.toml`'s cluster and 2,400 feeders with 24,000 devices
and no grid events, built with 16 codegen units. All 28 nodes and the simulator shared four cores. The runs were stopped after the profile, so they have no verdict.
Times and wake-ups are means over the 14 gateways, read from `/proc` for 4 s without a profiler, from 6 s after the devices began to attach.

| Thread | ms a second, in three runs | Wake-ups a second | System calls a second, of one gateway |
|---|---|---|---|
| Main | 46, 43, 42 | 127 to 149 | 690 reads of the links' socket, 590 of the eight device sockets, 370 sends to devices, 73 reads of its CPU time, 66 writes, as for waking the links' thread |
| Links | 12, 10, 10 | 162 to 170 | 170 writes and 90 reads of streams, 140 `epoll_wait` |
| Log | 10, 9, 8 | 113 | About 17 commits, each with a write, a sync and two opens |

The calls were counted under `strace`, which slowed the main thread to 73 turns a second, so those of each turn are too few. A write to a stream has one or more messages, which were not counted themselves.

At half of the fleet, 60 to 68 ms a second are 83 to 95 ns a reading. That is an upper bound, because it includes 8,600 readings a second that arrive a few at a time, the drill's
own disk and witness, and aggregators that still ask for power from before their start (1%). One run of an earlier build, without the list of feeders that take readings, gave 73 ms. There `follow_enrolments` took 5.5%, and now it takes 0.5%.

| Part, with all that it calls (6,076 samples) | % | Of which |
|---|---|---|
| The links' thread | 17 | `writev` 5, `epoll_wait` 4 |
| The log's thread | 13 | `fdatasync` 6, opening the segment around each commit 2 |
| Commits, 430 a second | 13 | Drafting acks 6, packing 2, encoding 2 |
| Reading sockets | 10 | The links' socket 2.5 |
| Ticks | 10 | The beat 5, building reports 0.4 |
| Sending messages | 8 | Encoding 3, waking the links' thread 1.4 |
| Taking messages | 7 | Saving copies 3 |
| Taking readings | 6 | |
| Sending acks | 6 | |
| The main thread's sleep | 4 | |

I had suspected the clocks (1%), the reports' strings (0.4%), the opens (2%), a block's planes being read seven times by its copy (2% for all such reads), and empty sockets.
The links' socket is read after every step, nearly always in vain, but that is what lets urgent messages go first.

Three changes that can delay nothing were built, and timed in one build that alternated with the old one. Figures are the functions' own share of the gateway, in percent.

| Change | Functions | Before | After |
|---|---|---|---|
| Append short varints without `memcpy` | `memmove` and the serialisers | 3.7, 3.7, 4.4 | 3.8, 3.8, 3.3 |
| No `retain` on an empty map of withheld windows | `Withheld::name`, and `retain` of all maps | 2.2, 1.4, 1.4 | 1.4, 1.6, 1.5 |
| Read one plane for a block's first window | Reading planes | 2.0, 2.1, 1.2 | 1.5, 1.5, 1.6 |

The gateway went from 68, 61 and 59 ms to 62, 57 and 53, which looks like a gain. But the threads of the links and the log, whose work had not changed, fell by as much, so it was the machine.
`memmove` did fall from 2.6 to 1.8%, and the serialisers took most of that up. None was kept. They are the commits "Encode short varints without a call of memcpy" and "Skip two small costs of each beat and each block".

Sending several feeders' acks in one call would save most of the 370 sends here. It was not built, since in the real fleet one feeder's acks already fill much of a call.
The rest follows from 20 syncs a second, a commit of each feeder every 400 ms, and their messages. Fewer of those would make acks and windows later. So what remains is fewer and fuller
gateways, which saves the part that is for each gateway, though not the part that is for each feeder.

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
