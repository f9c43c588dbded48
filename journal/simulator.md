# The simulator

## The problem

The product can be measured only as far as the simulator keeps up. `fleet.toml` asks it for 20 million readings,
10 million acks and 13 million command deliveries a second, on the 25 cores that the servers leave, and a drill is
void if it runs over 5 ms late at p99. Each device must run the real library, with its own keys and clock.

**Result at 0.2.0: `storm.toml` and `heatwave.toml` fit one 32-core machine with room. `fleet.toml` is safe, live and on time
there, but still void, at 10 ms.** So is `worst-day.toml` on a good day. The aim was 450 ns a reading; it costs 800. [Later work](#after-020-the-stalls-at-an-edge) went for the stalls.

"Idle" is a 32-vCPU Zen 3 VM with nothing else on it, whose host sometimes withheld CPU. "Busy" is a shared 32-vCPU
Xeon VM at a load of 30 to 160, where the same binary's cost varied by a third from one minute to the next.

| Drill, idle | Commit | Runs | Simulator's cores | Lag p99, ms | Worst edge's p99, ms |
|---|---|---|---|---|---|
| `fleet.toml`, cut to 18 s | 8cc5e8b, before this work | 3 | 18.7 to 19.1 | 139, 643, 807 | 182, 232, 306 |
| `fleet.toml` | e39b82d, thin LTO | 2 | 16.0, 16.5 | 9.8, 9.8 | 63.5, 63.1 |
| The same, with 1.8 cores withheld | | 1 | 17.4 | 18.8 | 86.9 |
| `worst-day.toml` | | 1 | 21.3 in the flood | 10.2 | 62.8 |
| The same, saturated by the flood | | 1 | 26.1 | 1,664 | Never recovered |
| `storm.toml` | e39b82d | 3 | | 1.6 to 1.8 | 53.9 to 59.1 |
| `heatwave.toml` | e39b82d | 3 | | 1.5 to 1.6 | 53.9 to 57.9 |

The servers changed between those commits too. A whole `fleet.toml` takes 52 s and 8.3 GB: 11 s to become steady, 34 to
play and drain, and 7 to read back and judge. The saturated `worst-day.toml` took 99 s and 33 GB.

## What stops the whole fleet

Between edges it keeps up: the lag's p90 is under 2 ms. But an edge brings 3.6 million commands within about 15 ms,
on top of 22 busy cores. They are up to 20 ms late, and the samples that make way for them up to 30. Six edges in 30 s
make that more than one event in a hundred.

A command costs about 80 ns on the Xeon, and I estimate twice that on Zen 3. It is 330 instructions and four cache lines: the home's
clock, the bounds on the relays' clocks, the order, and the recorder's state. With 30 threads busy, a prefetched line from memory costs 20 to
25 ns on Zen 3 (a C model). A reading with its share of everything is about 2,600 instructions (callgrind) and, by my count, 15 lines.
Neither has a peak left. What might still do it: the clock and the recorder's state in one line, and a leaner `Orders::apply`.

Two ways to pass were open and were not taken. Serving the newest commands first would put more of them under 5 ms, and make the rest later.
Counting the deferred acks as never late would dilute the percentile. Both change the figure and not the simulator.

## Lag was mostly the scheduler's

I began by cutting cost, since the profile was all I had. At 670 ns a reading and a third of 12 cores, a million devices were
still 13 ms late (busy). A shard was a thread, and whenever that waited for a core, a twelfth of the fleet waited.

Now any thread takes a shard that is 1 ms overdue (4cc7517). The same drill was then 2.7 ms late with one shard a thread, and 2.0
with three, because a stalled thread holds less. This was the largest gain, for about 100 lines. On the idle machine one shard and
three could not be told apart. Where no core is ever idle it may cost: with 40,000 direct devices on saturated 8-core VMs, the median edge
went from 113 to 130 ms across the commits that include it.

| Also tried, idle, `fleet.toml` cut to 18 s, one run each | Lag p99, ms | Kept |
|---|---|---|
| 32 threads (4cc7517) | 18.2, with 1.1 cores withheld | |
| 26 threads, 22 threads | 13.8, 16.7 | No: an edge needs every core |
| Gateways and aggregators at `nice` 10 | 9.5 | Yes, at 12 with the simulator at 5. At 19 it was no better |
| Samples in batches of 2 ms (374060c) | 12.4 and 10.8, against 11.6 to 15.9 | No: no cheaper |

## What was done about the cost

Busy, a million devices, single runs, so differences under a tenth mean little.

| Change | Measured |
|---|---|
| Before | 990 to 1,020 ns a reading |
| Acks wait in a mailbox for the next sample, readings for their bundle, and a home has 6 cache lines, not 13 | 890 ns. I had expected a third |
| Readings sealed in batches, the recorder's sums in one small table, trains of 18 ms, and hot paths inlined | 670 ns |
| Commands before samples; like devices recorded together; homes sorted by link | 83 ns a command, where 62% were an edge's |
| The appliance is told of a command at its next sample | The arithmetic left the burst, and stalls on prefetches took most of the gain |
| Bursts of first-line prefetches, removed | The C model, four lines a visit: 66 ns with them and 81 without on the Xeon, but 83 to 107 and 71 to 88 on a loaded Zen 3 |

On Zen 3 all of this together gave 15%, half of what the Xeon showed. I guessed in turn at page walks, at a mitigation for
store bypass (a test showed none), and at memory bandwidth. No single one explains it.

Two things were in the way of the loop itself. Opening an edge swept the recorder's state of every device, just as the
first samples were due; devices now catch up by themselves. And when sampling ended, commands stopped and the whole fleet
greeted its relays, which counted as lag; a device with nothing left to send now rests.

## Why large starts never became steady

I had blamed devices that went direct. That is possible, and the rule is now stricter: one direct answer may only
mean that the servers are back. But the starts failed after that change too, 3 of 3 and later 1 of 6, for two other reasons.

1. **My own new bundling.** A late shard's readings were overdue at their concentrator, so they left at once in tiny
   bundles, whose cost kept the shard late (cbac1f7, mended in 36c4457).
2. **Late samples get no commands.** Votes over 150 ms old don't count, so the controllers stop. Every device then greets
   its relays, which shed the hellos, and asks again every 400 ms. That keeps the shard late. A stall at boot is enough to start it.

Stopping the simulator for 1.5 s did not reproduce the second. Confining it to one core for 5 s did, with a million devices on 7 cores:
it was still stuck 28 s later. Now a device that is 50 ms late before time 0 skips its sample, and one that has acks and commands
again asks only every 4 s. The same squeeze then ended in 2 s (e39b82d), and 12 of 12 starts of the large drills on the idle machine became steady.
I did not measure the two changes apart.

After time 0 nothing is skipped, so a saturated drill can still fall into that state. It is void by then.
On a machine that is too small, the fleet never becomes steady, and the drill says so only after a minute or more.

A fleet that boots against undersized relays has the same loop without any simulator, as separate machines showed. A device whose
relays have never both answered now waits 1 s from its 16th try and 6 s from its 40th. A first version, which any stray answer
reset, did not end the collapse there. This one has not been tried there.

## After 0.2.0: the stalls at an edge

The lag came at edges, and part of it was not the edge's own work. The changes were not timed apart. `docs/performance.md` has the outcome.

| Found | Change |
|---|---|
| Each tick of a wheel had its own vector, and a fleet's first edge grew hundreds. The first touches of those pages took 340 ms of processor time within 30 ms | One store for all ticks, touched beforehand (ee7f73d) |
| Edges and outages stalled on new pages elsewhere too | A reserve of touched memory, which the allocator is told to keep (987ff69). It needs blocks of every size, since small and large ones are kept apart (347b2dd) |
| The heatwave's edge at 14.11 s took 53 to 67 ms on Zen 3, where the others took 53. `perf` showed up to 3 cores clearing pages, as the backlogs of 25 ms devices outgrew the reserve | A reserve by each feeder's worst rate. In four alternating pairs, late slices of 200 ms went from 11 to 1, but that edge only from 53.6–62.5 to 54.0–60.6 ms. **So the stalls were not its main cause**, which I did not find. It comes just after 120 feeders have moved. Zen 5 doesn't show it |
| A shard's small tables had left the cache by its next turn | They are prefetched, and acks' waits are recorded in batches (987ff69) |
| Threads that sleep half of the time look light. The scheduler stacked them on two thirds of the cores, and spread them only after the edge | A core for each, where the simulator needs them all (45e7750) |
| A slow commit releases dozens of acks for a device at once, and each cost a visit | The mailbox holds a burst (3e497bc) |

Skipping late samples before time 0, above, was not enough. It kept a shard saturated, which starved the gateways beside it, and unacked devices then
cost so much that the start never ended, even on enough cores. A late shard now rests (ac26d49). A start that gets no further for 10 s ends as void, and
says how many cores the simulator had (604eaf9).

## Shape

Shards own feeders, or pieces of large ones, with their own sockets, wheels and recorder. Each holds a like share of
every region, so that an edge in one region doesn't fall on one thread.

- **Time** moves in ticks of 0.5 ms, rounded up. Each kind of work has its own wheel, so a burst of one kind delays
  the others by one turn at most.
- **Shards sleep by the clock and poll their sockets.** A server's send then never has to wake one.
- **A fan-out is worked out at once,** with each device's turn 3 µs after the last, and not stepped through.
- **The island's power** is a sum kept by region. All batteries have the same first-order lag, so the lag of the sum
  equals the sum of the lags, and no sweep is needed. That is why batteries have no ramp limit. `island.toml` held
  49.917 Hz; with `extra_delay_ms = 450` it swung from 49.19 to 50.57 Hz (busy, and void by lag).
- **Lag counts commands too.** Leaving them out would have been defensible,
  since their lateness only harms the product's figures. But then a slow simulator would show as a late product.

## What was tried at first

| Change | Measured | Kept |
|---|---|---|
| No prefetching | Busy, 200,000 devices on 2 threads: 1,680 to 1,890 ns a reading, against 1,100 to 1,350 with it | Prefetching |
| Non-temporal prefetches, to spare the L2 cache | Same runs: 1,270 to 1,720 ns | No |
| Prefetching into L2 only, or a whole batch of 16, 32 or 64 first | Inside the noise | No |
| Homes in the order of their sampling phase, within each concentrator | A C model of the access pattern: 244 ns a visit at random, 87 ns in this order, 69 ns in sequence. The simulator's own gain was inside the noise. | Yes |
| A burst of first-line prefetches every 16 homes | Stalls on prefetches fell from 20% to 10% of the profile (busy). The model: 244 to 135 ns. | Until 374060c |
| The same, without touching those lines again | Idle: the two functions that first read a device's record went from 5% to 16% of the profile. My guess is that the EPYC drops part of a burst. | No (7b48583) |
| Three datagrams back to back from a concentrator | Idle, `fleet.toml`: the share outside the program fell from 31% to 16%, but memory stalls took up the gain. The worst edge of `liars.toml` went from 92 to 94 ms. | Yes, and now longer |
| Thin LTO with one codegen unit | Idle, `fleet.toml`: 21.4 cores against 20.8, both saturated, so it showed nothing | Not then |
| Waking every 1 ms, not every tick | Busy: 1,070 to 1,250 ns a reading before, 980 to 1,080 after | Yes |

The stalls sat on the first prefetch of each page, not on the others, which is how I knew that they were page walks.
Huge pages in the guest didn't remove them.

## What failed

- **Acks last.** The first loop (4139cd1) gave acks 64 places a turn while anything else waited, to speed commands up.
  Under load the devices took the silence for a dead gateway. They resent, joined and went direct, which cost more,
  so the shard never recovered: 62 s of lag with 200,000 devices. Acks now take their turn like the rest.
- **Catching up.** A shard that had stalled took every missed sample, and so stayed behind for good. The same
  happened when cluster time leapt an hour. A device that is over 1 s late now skips.
- **A quadratic device.** The library walked its backlog at every sample. At 25 ms under a slow disk that was 32% of
  the profile. It now walks once a window.
- **Backlogs that doubled in step.** In an outage every device outgrew its buffer in the same instant. Each now grows
  by its own factor.
- **One thread for 100,000 devices** made `steady.toml` void. So did one thread for 20,000 after an outage, when
  bundled devices go direct at ten times the cost. Threads are now planned for that.
- **Hard-coded prefetch offsets** went stale with the first new field in `Device`, and cost 8% in silence. The library
  now states its own.
- **One command datagram for each device on a shared port.** I gave each copy to the next device in turn, and my mock
  relay agreed with me. The real one sends one copy to an address. Separate machines found it.

## Floods

A flood's frames are really sealed and sent, but a device sends them in a burst every 400 ms, and the repeats of one
frame are one entry on the wheel. With bursts every 200 ms, 200,000 devices at ten times the rate took 3.0 cores
(busy). Neighbours burst together, so that a concentrator's datagrams leave in long segmented sends. A gateway
therefore sees a steady total, made of bursts by feeder. A flood spread evenly over every feeder has not been tried.

## Sources

None outside the project.

## For 0.3.0: meters, and a product that asks for more

The simulator had become 27% dearer, and the whole fleet no longer became steady. Profiles of 750,000 devices on a crowded Zen 5, beside 0.2.1:

| Found | Change |
|---|---|
| Meters had a table of their own, which nothing prefetched. One load was 29% of sampling | The meter lies in its home's last cache line |
| A fresh draft was copied, and the copy stalled: 2% | It is written in place |
| Two trains of readings in 36 ms | One, since concentrators now wait that long |
| Each command fetched the recorder's line for a change of order, though most only renew one | It is fetched for 50 ms after a change |
| A concentrator's second line, and the sums of acks four windows back, were missed: 2% | Prefetched |

With 570,000 devices it then took 715 ns a reading against 666 for 0.2.1, and 706 against 687. **So it is not cheaper than it was.** The product asks more of it: devices apply 40% more
commands, each of which teaches three clocks, and a region's members send 25,000 votes a second, each in a datagram of its own. Sending is 23% of the simulator. The whole fleet was not
run, since the machine was never quiet.

The drill also gave up too soon. A fleet is steady at a lag of 15 ms, but a start was void after 10 s above 5 ms, and beyond 95% of the devices no progress could reset that. One
ended so with 21 devices to go.

| Also tried | Result | Kept |
|---|---|---|
| One shard a thread, not three | 529 ns against 565, but a lag of 28 ms against 10 | No |
| A closure for the prefetches, with a choice at run time | It was no longer inlined | No |

Sending a turn's votes as one train would save most of the kernel's share. It would also spare the relays the packets that real concentrators send, so it was not tried.
