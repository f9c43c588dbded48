# Where the time goes on a real day

## The question

The worst day passed with steps, tidy links, a new cluster and a marked flood. What stops 4 million devices when the frequency drifts, links duplicate frames and the cluster is old?
On a Zen 5, 3c1b3888 was void and late in a ramp (a lag of 219 and 799 ms), in a recorded event (665 ms) and with one duplicate in a thousand (a loop of 138 and 146 ms).

The method and the limits are [those of before](where-the-time-goes.md#the-limit): 42.5 ms for a step, 117 ns a reading for the servers, and 190 for the simulator. Unless a row says otherwise, the machine has 32 vCPUs of a Xeon (model 207).
Costs are in ns a reading, for gateways, relays, controllers, aggregators, coordinators and the simulator.

## A ramp, before and after

One run each. Small tests ran on up to six cores beside both.

| | 33c32d6f | e0fe49bb | The limit |
|---|---|---|---|
| Verdict | Void, late | Pass | |
| The simulator's lag, ms: half, 90%, 99% | 1.1, 157, 909 | 0.8, 1.5, 2.4 | 5 at 99% |
| The worst step, p99, ms | 73.0 | 62.7 | 42.5 |
| Its regions, ms: half, 90%, last | 61.7, 76.0, 80.3 | 61.5, 65.2, 66.2 | |
| The step at the ramp's end, last region | 149.7 | 64.3 | |
| Costs | 176, 48, 27, 16, 5, 539 | 174, 51, 30, 16, 6, 484 | |
| The simulator's cores: computing + kernel (waiting for a core) | 10.1 + 0.8 (1.3) | 8.3 + 1.4 (2.7) | 3.8 |
| Gateways' cores | 2.7 + 0.8 (2.8) | 2.7 + 0.8 (0.4) | |
| The other roles' cores | 1.3 + 0.7 (1.5) | 1.4 + 0.7 (0.3) | |
| On disk | 0.7 | 0.1 | |

**The simulator was the limit, and only during the ramp.** Its mean over the run hardly shows that. The last region differs from step to step.

## Each change by itself

The linked entries have the runs, on six shared cores, and the designs that lost.

| Change | Its own gain | Lost |
|---|---|---|
| [Commands lead a drift](leading-a-drift.md) | 32.5 to 11.3 commands a second in the ramp, and its lag from 30 to 25 ms | Two designs that wait: 86 to 101 ms of lag in the model |
| [Series](series.md) | The simulator in a drift: 1,362 to 813–938 ns. At a ramp's start, 800 to 15 ns a device | Columns: 50 ns less in a drift, 12 more in calm |
| [Fan-outs in columns](fan-outs-in-columns.md) | 39 to 14 thousandths of a core | A loop for the meters |
| [Untidy links](untidy-links.md) | The loop with duplicates: 134–143 to 63–65 ms | |
| [Long backlogs](long-backlogs.md) | The simulator beside starved gateways: 856 to 741 ns in one pair, and nothing in another | |
| [Two more cores without faults](dividing-the-cores.md#drills-without-faults) | The simulator's lag in the recording: 16.7 to 2.2 ms | Longer help by spare threads: 7.7 ms |
| [Cheaper takeovers](cheaper-takeovers.md) | 14–17% of a core to 7–9% in the first 4 s, of which 3 to 5 are only prepaid. The first second: 20–28% to 12–20% | |
| [Shared bits, and sealing by groups](sealing-by-groups.md) | An old gateway: 765 to 501 MB, before the reserve for takeovers. Sealing: 9.8 to 6 ns in the bench | Two attempts on the live encoder |
| [Overlapping the cipher](overlapping-the-cipher.md) | 12 ns of a gateway's 164 on the Xeon | |
| [Unmarked floods](unmarked-floods.md) | 21 to 11 ns a replay | |
| [Cold feeders](cold-feeders.md) | 2% of a controller | |

With the first four in part (f8d8d34e), the ramp on a Zen 3 was on time at 33 and 38 ms but still void, by 132 and 198 ms. The likely rest was the record's walk at a ramp's start, which the series' last step removed.

## The three drills, three times in a row

This is e0fe49bb, with the simulator on 20 cores as in 486f580a. Each run had a new seed, passed, and lost no time to the host. Builds at the lowest priority may have run beside the first ones.

| Drill | The simulator's lag p99, ms | Loop p99, ms | Lag p99 in drifts, ms | Servers, ns | Simulator, ns |
|---|---|---|---|---|---|
| Ramp | 1.7, 1.7, 1.7 | 62.2, 62.3, 64.3 | 23, 22, 23 | 268, 262, 257 | 473, 449, 444 |
| Recording | 2.6, 1.9, 2.1 | | 42, 42, 41 | 277, 282, 278 | 484, 460, 453 |
| Duplicates | 1.6, 1.6, 1.6 | 63.5, 62.5, 62.1 | | 241, 254, 233 | 409, 408, 394 |
| Ramp, 486f580a on a Zen 3 | 2.1, 2.0, 2.1 | 67.8, 65.5, 65.6 | 27, 23, 24 | 370, 340, 346 | 663, 604, 635 |

On a Zen 3, only f8d8d34e played the other two, once each: the duplicates passed at 71.9 ms, and the recording was void.

## In turns with 3c1b3888

Million readings a server CPU-second, on 32 vCPUs of a Zen 3. The host withheld 32 s in the release's first ramp, and at most 3 s otherwise.

| Drill | 3c1b3888 | 486f580a |
|---|---|---|
| The ramp, 2 million devices | 1.35, 2.30, 2.31, all void | 2.08, 2.37, 2.14 |
| Calm, 2 million | 2.22, 2.71, 2.56 | 2.52, 2.59, 2.63 |
| `storm`, 1.2 million | 2.18, 2.59, 2.70 | 2.47, 2.62, 2.46 |
| The largest server in `storm`, MB | 337 to 342 | 535 to 564 |
| The simulator in `storm`, ns | 980, 825, 810 | 958, 902, 948 |

**The servers are no cheaper there, in a ramp either.** The ranges overlap, and the host's drift of a tenth is more than the gains that were measured on the Xeon. The medians of the ramp and the storm are 7 and 5% worse.
With 4 million in the ramp, 3c1b3888 gave 1.96, 2.48 and 2.28 in turns with f8d8d34e's 2.40, 2.73 and 2.53, but all six were void.

**A wrong guess:** that a third of the commands would make a ramp clearly cheaper for the servers. Behind concentrators, commands cost little beside a drift's votes and polls.

## The real day on one machine

The whole horizon needs 140 GB of disk, so these have `horizon_s = 160` and `period_s = 100`. [Separate machines](real-day-on-machines.md) played the whole one. There is no run from before, since no drill could start old.
`worst-day` at 33c32d6f collapsed once here, under `perf`, with 174 million readings unacked. On a Zen 3 it passed twice of three, and 3c1b3888 once.

| Build | Verdict | The simulator's lag, ms | Loop p99, ms | Lag in drifts, ms | Ack p99, s | Costs | Largest server, MB |
|---|---|---|---|---|---|---|---|
| f8d8d34e, on a Zen 3 | Void, late, not live | 1,792 | 224.9 | 293 | 27.4 | 350, 93, 43, 41, 11, 969 | 745 |
| e0fe49bb, with spare threads that save up 1 s | Pass | 2.5 | 69.0 | 49 | 1.08 | 282, 45, 25, 24, 7, 493 | 636 |
| e0fe49bb | Not live. I deleted its report before reading why | 2.0 | 66.7 | 39 | 0.94 | 272, 40, 24, 22, 6, 463 | 717 |
| e0fe49bb | Pass | 1.9 | 62.5 | 35 | 0.91 | 241, 38, 23, 20, 6, 436 | 713 |

The run that passed first, in cores, as computing + kernel (waiting for a core):

| Seconds | Simulator | Gateways | Relays | The other three roles | On disk | Idle |
|---|---|---|---|---|---|---|
| 0 to 7, calm, sealing | 7.6 + 0.9 (0.8) | 3.4 + 1.1 (0.3) | 0.5 + 0.4 | 0.7 + 0.2 (0.1) | 0.2 | 17.1 |
| 10 to 15, heatwave, flood and ramp | 15.4 + 1.6 (1.3) | 5.9 + 1.2 (15.1) | 0.8 + 0.8 (1.4) | 1.7 + 0.2 (3.4) | 0.9 | 4.0 |
| 15 to 17, and the pause | 12.0 + 1.6 (0.7) | 6.8 + 2.5 (6.7) | 0.5 + 0.6 (0.6) | 1.1 + 0.2 (1.4) | 0.3 | 6.4 |
| 25 to 45, the refill | 8.6 + 1.3 (0.8) | 5.1 + 1.6 (2.5) | 0.5 + 0.5 (0.3) | 1.1 + 0.2 (0.7) | 0.8 | 12.9 |

| Step at, s | Typical device, ms | Slowest 1% | Half of the regions | 90% | The last |
|---|---|---|---|---|---|
| 3 | 32.7 | 61.5 | 61.1 | 62.6 | 63.8 |
| 13, in the storm | 39.6 | 69.0 | 66.1 | 72.7 | 73.7 |
| 15.7, in the pause | 35.3 | 64.4 | 61.5 | 66.6 | 67.2 |
| 40 | 32.6 | 61.1 | 60.7 | 61.7 | 65.6 |

The worst step is 1.6 times its limit, and the servers' 383 ns are 3.3 times theirs. The loop mostly waits for links and votes. In the storm the machine is busy, and gateways wait for cores.

## What stands in the way

- **200 ns is missed.** The servers take 233 to 254 ns with duplicates on this Xeon, and no Zen 5 was at hand. Outside the cipher no function of a gateway has over 7 ns, and the kernel has 33, and three fifths of a relay.
- **A drift wakes every voter.** Votes and polls take 385 thousandths of a core for six regions, and commands 20. Letting voters rest in a drift would slow the steps in it.
- **The storm leaves 4 to 6 cores of the Xeon, and none of a Zen 3.** The simulator takes 14 to 17 then, at over twice its limit.
- **An old cluster's gateways work hardest after the storm,** at about 4 ns for each byte that is refilled. That was not attacked, and a cluster that [aged in real time](aged-drills.md) took 1.7 to 1.9 times as much then.
- **At full age, bugs come before speed:** [the cold start](bugs/cold-start-crowds-first-gateways.md), [cramped disks](bugs/cramped-disk-cramps-all.md), [three deaths](bugs/three-deaths-leave-backlog.md) and [the judge's count of copies](bugs/real-day-judged-on-one-copy.md).
