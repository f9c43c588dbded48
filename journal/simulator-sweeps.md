# One visit for a sample, its acks and its renewal

## The problem

The aim was 0.54 of 0.4.0's simulator time for each reading, so that all 4 million devices fit one machine of 32 cores. Protocol 3 had gone
the other way. With tickets, headroom reports and longer acks, the simulator took 1,363 ns a reading against 1,105 for 0.4.0, with 2 million devices.

**The aim is missed.** The design below wins most of that loss back and no more: 1,340 ns against 1,243 in one pair of runs on a slower host, or 1.08 of 0.4.0. The whole
fleet still does not become steady on 32 virtual cores of Zen 3.

"Idle" below is such a machine with `fleet.toml` at half size. "Crowded" is 333,000 devices in one region, with their servers, on four virtual cores of a Zen 5 machine
whose other cores were compiling. There the same binary cost between 820 and 930 ns within a quarter of an hour. All are single runs, but for three alternate pairs there at the end: 705, 719 and 713 ns, against
684, 678 and 641 for 0.4.0. Their lags were 11.2, 5.5 and 5.8 ms, against 5.5, 4.0 and 3.4.

## What the profile showed

Earlier entries call the profile flat. By inlined function and line it was not (crowded, 927 ns):

| Share | Where | Cause |
|---|---|---|
| 14% | The first look at a device's line | The line had grown from 64 to 80 bytes, and only its first cache line was prefetched |
| 7% | One load in `Orders::apply` | I take it for the pointer to the tickets, which lay outside the bytes that are prefetched for a command. It went once that had moved |
| 15% | `sendmmsg` | By count, four in five are votes, each in a datagram of its own |
| 4% | Waking once a millisecond | |

I counted 16 cache lines for a reading, with its shares of an ack and of a renewal, and concluded that memory was the limit. **That was the wrong guess.**

## The design

A device that only reports is *quiet*, and the library says when. Nobody can see its sample before its concentrator's next bundle leaves. So it gets no alarm. When the
bundle is due, one sweep takes the samples that can be in it, about 300 neighbours in memory. Each device first gets the acks and the renewal that had arrived by then, as of their arrivals.
That is ten cache lines a reading, nearly all in sequence. `docs/internals/simulator.md` has the rules.

| Change | Its own gain, from the crowded profiles before and after |
|---|---|
| A line of 32 bytes, with acks in a shared pool of whole cache lines | The 14% of stalls are gone. Taking acks off the socket went from 39 to 16 ns |
| Renewals wait for the next sample, and the pointer moved | All commands went from 122 to 72 ns a reading. The stall was 66 of those, so **waiting gained no time by itself.** It takes the repeat of each change out of the edge's burst |
| Sweeps in place of alarms | **None that I can show.** Sampling without the stalls took about 155 ns, and takes about 180 with the scan for naps and the test for quiet |
| Headroom reports, joins and batches go through the inflow too, as bytes, into a buffer that stays in the cache | Bundling went from about 35 ns to 10. Each report used to empty the inflow early |
| The scan for naps in 16 bits, written so that it vectorises | From 3.0% to 1.2% |
| Nothing is left waiting around a step | At the edges, the p90 of the commands' lag went from 29 to 26 ms, and the p99 of the samples' from 17 to 9. That is within the noise |
| A response of 0 renews whatever frequency it names | Each return to 50 Hz had three commands a device on the real clock, of which one changed an order. This left two |
| Room for a second waiting renewal | It leaves one. It came after the alternate pairs |
| Prefetches for overloaded and flooding homes, a full table of noise, and no bias or rounding for meters that have none | Not measured apart |

The gain is largest after an outage. With 150,000 devices on two cores, and all gateways paused for 3 s, the simulator took 2,250 ns a reading and ran 2.1 s late.
It then took 1,630 and ran 0.13 s late. Repeated acks came in between the two runs, so they have a part in that.

## Why it is no cheaper

The simulator is bound by instructions. The hot blocks of a sample have about 1,100 of them, those of an ack 950, and those of a command 840, with no line above 3% of a sample.
A renewal takes 160 ns on the idle machine with every byte already in the cache, which is more than 0.4.0 took with its misses. Two virtual cores also seem to share a real one, so a stall of
one is time for the other, and removing stalls gains less than a profile promises.

| Idle, share of 1,340 ns | |
|---|---|
| Kernel | 29% |
| A sample: library, appliance, meter, link and record | 19% |
| Acks, without the cipher | 11% |
| Commands | 11% |
| AEGIS, and copies | 9% |
| Sweeps, alarms and bundling | 7% |
| All else | 14% |

Cipher and kernel alone are 0.41 of 0.4.0. The aim would leave 160 ns for the rest, which takes 830.

## What stops the whole fleet

Both `fleet.toml` and `worst-day.toml` end before time 0. The simulator gets through 12 million samples a second of the 20, runs 25 ms late, rests, and so on. Twice the half
fleet's figures are about 25 cores for it and 12 for the servers.

The half fleet keeps up between edges, with a p90 of 1.5 ms. It was void because of its edges: a command on the real clock takes 230 ns with its catching up, so a thread's 62,000 take
14 ms, and half of them arrive within 5. That run was before the change about a response of 0.

The lag is also stricter now. Readings that were bundled early counted in no lag, and by then that was over half of them. All count now. Renewals, which were on time and diluted the
percentile, no longer do.

## What is left to try

Only doing fewer things for each reading can halve the cost, and those are changes of the product:

- Batched live readings, and an ack each second.
- Fewer or bundled votes. They don't shrink with the fleet, so they weigh twice as much at half size.

## Readings in whole trains

After an outage, batches among the readings made a concentrator's datagrams unequal, so they could not be sent as one train, and they cut the gateway's runs short.
The kernel then had 44% of the simulator's time. A bundle now has two parts: the frames that are as long as a reading, and the others. Both leave together, readings first,
within the same 36 ms and 16 datagrams. Datagrams of batches go longest first, so that each train has two or more. Padding them would have changed the protocol.

**It gains no time that I can show.** These are four alternate pairs with 150,000 devices and their servers on four reserved cores of the crowded machine. Both gateways were paused
for 3 s of 12, and every run passed. The old build is 254e6967. The new one also has the commits up to eb17420a, of which 8a7c7f93 changes the gateway's budget, so the pairs don't isolate the bundler.

| | Before | After |
|---|---|---|
| The simulator's ns a reading | 1,141, 1,252, 1,174, 1,167 | 1,298, 1,226, 1,141, 1,147 |
| Million readings a server CPU-second | 1.57, 1.45, 1.57, 1.58 | 1.47, 1.55, 1.65, 1.62 |
| Million acked in the first 2 s after the pause | 3.27, 3.37, 3.71, 3.17 | 3.66, 3.68, 3.59, 3.71 |
| The report's time to drain the backlog, in s | 2.8, 2.9, 7.4, 2.5 | 7.5, 6.8, 7.4, 7.8 |
| UDP sends of all processes, in the last pair | 556,000 | 516,000 |
| Drops at full receive buffers, in that pair | 410 | 946 |

Three more runs of the new build cost 1,135, 1,204 and 970 ns, drained in 2.6, 7.7 and 7.5 s, and had 385 to 572 drops. A trial of the old one, 14 s long, drained in 7.5 s.

The bulk of the backlog is acked no later. But the reported drain, which a single overdue reading decides, is either about 3 s or about 7. It was 7 in six of seven new runs, and in two of five old ones.
**That is not traced.** Nor was the full `storm.toml` run, so whether trains explain its slower drain is still open.

## A cheaper `Orders::apply`

A feeder's limit is now looked up once for both orders, and the relays' bounds are dated in a loop of their own. The table has `wants` and `apply` alone, over 2,000 devices
in the cache, with five anchors, in nine alternate pairs on one reserved core. Both builds ran at two distinct speeds, so it gives both ends.

| ns a command: best, median, worst | Before | After |
|---|---|---|
| No limits | 36, 41, 55 | 34, 47, 51 |
| 20 limits, none for the device's feeder | 46, 73, 75 | 39, 56, 58 |

Outcomes and states had the same hash over 100,000 applications with random limits, and with repeated, unknown and disproved clocks.

Without limits the gain is within the noise, and with 20 it is 7 to 17 ns. That is little of the 230 ns, so expect the half fleet to be void still. It was not run again.
The guess that much was repeated was mostly wrong: the compiler had already hoisted the drift of `now`, a search reads only an anchor's clock, and the third look-up of the limit comes
only after a hold has ended. The two divisions of the shares stay, since skipping them needs a flag that every change of a ticket must set. The simulator's own path is unchanged.
