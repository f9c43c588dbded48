# tenfold-devices-stall-gateway

**Open. The gateways no longer stand still, but they don't catch up. Found by** a tester of control, in 0.5.0.

**Shows:** three gateways on one core serve 400,000 devices, all acked within 1 s. `nordlicht load` then enrols 10 million, sends for them, and goes back to 400,000, now on 5,883 feeders.
The gateways don't recover. `audit/promises.md` says that an overloaded gateway keeps acking, and recovers unaided.

**Three causes are mended.**

- A silent seat counts for ten minutes, and each was summed ten times a second. That took over 70% of the core. `live/dormant.rs` now keeps the sum of those that have long been silent.
- A beat then outlasted its period, so the next followed at once, and nothing was acked. After a long beat, other work now gets as much time.
- Gateways [were taken for dead](starved-gateway-taken-for-dead.md) every few seconds.

Earlier, commits had stopped visiting the seats of a feeder without frames, and an owner was held to telling its copies of 50,000 silent seats a second.

Million readings acked a second in the last measurement, of 2. Each figure is one run on a busy machine, and none had over 10% acked in time.

| Build | Acked |
|---|---|
| 0.5.0. The tester had seen 1.1 to 1.3 | 0.24 |
| ef7695e7, which kept a sum only for a feeder that heard nobody | 0.0002, 0 |
| Dormant seats, fair beats and repeated heartbeats | 0.49, 0.002, 0.48 |
| Also, a longer wait for reports | 0.98 |
| Also, a seat that wakes has only its 64 neighbours summed again | 1.13 |

So ef7695e7 may have been worse than 0.5.0, but both had collapsed.

**What is left is plain overload.** The generator spreads the returning fleet over every feeder that it has filled, and each feeder has its own trains, commits, loads and windows. Without any flood, 450,000 devices took 51 to 60% of a Xeon's core, and 97% on 2,650 feeders.
With [a way of reading sockets that was later reverted](../ordered-sockets.md), 400,000 devices that return to their own feeders after a flood of 4 million had 99.4% and 100% acked on time in the worst second of two runs. Spread over all 2,300 feeders, they had 39% and 56%.
The profile is flat but for the sum of loads, at 15%. The case keeps its workload.

**With 32 sockets** the case still shows, on four cores of a Zen 5: at most 47% were on time afterwards. Its 400,000 devices then send about 150,000 datagrams a second, and no function takes over 6% of the profile.
[At ten times the devices](../overload-at-70-percent.md), a fleet that returned to its own feeders was on time at once in all three runs. Spread over all, 53, 99.7 and 97% were in the worst second.

**Cost:** with very many silent seats, a copy learns of them later, by a second for each 50,000. A new owner reads from its log what it was not told.

**Tests:** the case is expected to fail. `dormant.rs` and `headroom.rs` compare the kept sums with fresh ones, and `turns.rs` has a test of long beats. The new ones were written after the fixes.
