# What still stands between 0.5 and its two aims

The aims were twice 0.4's readings a server CPU-second, and 4 million devices on one machine of 32 cores. This was the last search for a small
change that brings either nearer. **It found none, and the product is unchanged by it.** [The final figures](figures-of-0.5.md) are in an entry of their own.

## Where it began

These are single runs of f82a7ae1 with the release profile, on 32 idle vCPUs of a Zen 3. The last column is ns a reading for gateways, relays,
controllers, aggregators, coordinators and the simulator.

| Drill | Verdict | Simulator's lag p99, ms | Loop p99, ms | Million a CPU-second | ns |
|---|---|---|---|---|---|
| `fleet`, 2 million | Pass | 3.0 | 67.0 | 2.73 | 222, 69, 36, 26, 13, 855 |
| `fleet`, 3 million | Void, but safe, live and on time | 13.9 | 86.5 | 2.86 | 232, 60, 28, 20, 10, 812 |
| `fleet`, 4 million | Never steady, with 3,927,524 devices acked | 140 | | | |
| `worst-day` | Never steady, with 3,996,854 | 275 | | | |

So [the two causes of stalled attaching](simulator-edges.md#why-larger-fleets-dont-start) were real: 3 million had not started before.

## The servers

Twice 0.4's rate is about 298 ns, so 68 of the 366 had to go. The profiles below are of 300,000 devices on two gateways, which is their load at half of the
fleet. The whole drill shared four cores of a busy Zen 5, so the roles with a fixed cost weigh more than at full size, and only shares compare.

| Role | Largest parts |
|---|---|
| Gateway, 234 ns | The kernel 61, opening and taking a frame 54, deferred work with the sealing of acks 15, drafting acks 9. No other function has 6 |
| Relay | Sending welcomes, digests and the census 18%, receiving 15%, sending commands 9%, sleeping and waking 8%, all in the kernel. Its own largest function has 3% |
| Controller | Sleeping and waking 17%, sending probes, leases and commands 13%, the census 8%, votes 4% |
| Aggregator | Replacing its files 16%, which it does five times a second for the command log. Nothing else has 5% |
| Coordinator | Its main thread's sleeping and waking 14%, sending 11% |

| Suspect | What came of it |
|---|---|
| The cipher is no longer inlined. The release profile took 222 ns, and 16 codegen units had taken 219 to 237 | **Wrong.** With one unit for the gateway's crate, no opening or sealing is left as a function of its own. With 16 they take 77 ns. The large runs were on different hosts |
| The census | It is about 8% of a controller and 3% of a relay, so 5 ns at half of the fleet |
| Idle work of controllers and relays | It is the digests every 10 ms and the probes and renewals every 20 ms, which set the loop time and the takeover. Slowing them was not tried |
| The gateway's system calls | Receiving is 6% of it and sending 4%, already in batches. The log's writes and syncs are 4%, and its main thread's sleep 1% |
| Appending to the command log, in place of replacing its file | It would save at most 4 ns, and change a stored format. Not built |

All of these together are under half of the 68 ns. The rest needs fewer frames, as [gateway-columns.md](gateway-columns.md) and [control-cost.md](control-cost.md) concluded.

## The whole fleet

**At 3 million the edges make the run void.** Over the whole run, samples were 2 ms late at p99. But each edge gives every device a command on the real clock, and
those were 18 to 37 ms late at p99 in the log's last three edges.

**At 4 million the start never settles.** At the cost that 3 million had, the simulator needs 16 vCPUs and the servers 7, and two vCPUs share a core. It got 20, took
7 to 21 million samples a second of the 20 that were due, and applied 7 to 9 million commands a second on the real clock, where a calm fleet needs under a million.

I guessed that skipped votes make controllers raise the quota, so that commands stop being renewals. **That was wrong.** 700,000 devices on four cores fail in the same way, and a log of
every 500th fan-out showed the same order each time in the 25 lines that I read.

By reading the code, the simulator's rests are the likelier cause. A shard that is 25 ms late before time 0 skips its samples. Its devices then don't take their waiting renewals, so the next ones find no room and come on the real clock. That is not
confirmed. It was left, because a fleet that did start would be void at its first edge, as 3 million is. 600,000 devices on four cores did start, fell 1.8 s behind, and never recovered.

## One device's page, again

The API scans a page of [one device's readings](device-pages.md) once to see whether it is empty, and then asks the owner and the copy in turn. I expected three times the speed from scanning once,
on both together (005b7010, undone in the next commit). These are seconds for six sealed hours of one device among 1,700, on four cores of a busy machine, with the builds in turn:

| Pair | Before | After |
|---|---|---|
| 1 | 0.90, 0.78, 0.81 | 1.15, 0.75, 0.96 |
| 2, under the profiler | 0.95, 0.84, 0.55 | 0.55, 0.53, 0.40 |
| 3 | 0.47, 0.28, 0.32 | 0.40, 0.38, 0.32 |
| 4 | 0.62, 0.24, 0.24 | 0.83, 0.72, 0.58 |
| 5 | 0.80, 0.62, 0.49 | 0.53, 0.41, 0.24 |

The medians are 0.62 and 0.53, but one build varies fourfold, so that shows no gain. The gateways' checksums fell from 220 samples to 163, and are still the query's largest function.
It is worth timing again on an idle machine.

The slowest tool for its size was `device-keys`, at 19 µs a device on crowded cores. BLAKE3 has 42% of that, since a line now has the spare keys, and hexadecimal 15%. A factory runs it once, so it was left.
