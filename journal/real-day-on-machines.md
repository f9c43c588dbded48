# The real day on separate machines

## The questions

1. Does `real-day` pass with 4 million devices and its whole horizon? One machine can't tell. The logs take 140 GB before time 0, where the machines at hand have 55 to 76 GB free.
   And with a quarter of the horizon, the day collapsed on 32 vCPUs of a Zen 3, because the simulator ran out of cores.
2. Does `site-storm` pass with 4 million? It has passed only on one machine, and [failed four times](four-million-in-three-sites.md) on separate ones.
3. Where does `real-day` fail as the fleet or the storm grows, and does the cluster stay right and recover?

The smallest cluster that answers these has a VM for each gateway and relay, one for each site's other roles, one that leads the drill, and one for each 95,000 simulated devices: about 80.

## The answers

1. **No run passed.** The one that came to a verdict was valid, on time and acked every reading. It was not live, and was judged not safe, which is very likely the judge's mistake. Two earlier tries met two hard cases of the product.
2. **No.** `site-storm` was void, and `site-storm-roomy` late at 3 edges of 22. The latter was also judged not safe, for devices on two simulators that stalled.
3. **Three dead gateways of 14 are too many.** The cluster stayed safe and on time, but **did not recover:** 6.5 million readings were unacked at the end. With 40,000 direct devices it was late, and recovered. Both runs were void.

Each drill came to a verdict only once. A larger fleet was not played, and `audit/check` read none of the records.

## The machines

All runs are of 6e7c4b9c, on VMs of a Zen 4 (family 25, model 17) on shared hosts, with the sites and the overlay network [of the last time](four-million-in-three-sites.md#the-machines-and-the-help-that-they-got). The 82 VMs cost 285 core-hours.

| VMs | vCPUs | Online, and kept awake |
|---|---|---|
| 42 simulators, 9 or 12 relays, 3 for the other roles | 6 | 4 |
| 14 to 21 gateways | 8 | 5 |
| The first host | 8 | All online, none kept awake |

The two simulators' VMs that had stalled most were left out, and so were such servers' where there were spares. The runs got two more kinds of help, each after a try had failed without:

- **From the second run on, an old cluster's coordinators were paused at their start,** for 6 to 14 s, until the gateways had opened their logs.
- **From the third on, gateways wrote to a sparse image of 100 GB** on the same disk. The disk's own file system states 252 GB with 24 free, which a gateway takes for nearly full.

## Every run

`site-real-day` is `real-day` with nine relays and three sites. The last two rows change it, and have 160 s of horizon and 100 s of period. Times are 99th percentiles, and the loop is the worst edge's.

| Drill | Seed | Verdict | Simulator's lag, ms | Edges on time | Loop, ms | Raw | Lag in drifts, ms | Ack, s | Unacked | Needless marks |
|---|---|---|---|---|---|---|---|---|---|---|
| `site-real-day` | 46642 | Never came up | | | | | | | | |
| | 55588 | Broken off after the drain, and not judged | | | | | | | | |
| | 17408 | **Not safe,** not live | 2.6 | 6 of 6 | 90.9 | 90.9 | 52 | 1.4 | 0 | 144 |
| `site-storm` | 65374 | Void, late, not live: 47 reversions | 8.0 | 13 of 22 | 161.9 | 242.6 | | 20.8 | 0 | 0 |
| `site-storm-roomy` | 51151 | **Not safe,** late, not live | 4.4 | 19 of 22 | 153.4 | 225.3 | | 6.4 | 0 | 125 |
| Gateways 2, 5 and 8 die, and their devices flood | 44024 | Void, not live | 8.0 | 6 of 6 | 91.7 | 91.7 | 99 | 46.7 | **6,527,065** | 0 |
| `direct_share = 0.01` | 10310 | Void, late | 6.2 | 2 of 6 | 132.2 | 132.2 | 77 | 8.5 | 0 | 0 |

Costs are in ns for an acked reading, without the overlay. The withheld time is that of all VMs in the 60 s from time 0.

| Seed | Gateways | Relays | Controllers | Aggregators | Coordinators | Simulator | Largest server, MB | Withheld, s | Of one VM, at most |
|---|---|---|---|---|---|---|---|---|---|
| 17408 | 476 | 86 | 34 | 27 | 10 | 1,067 | 866 | 151 | 23 |
| 65374 | 356 | 125 | 33 | 26 | 11 | 1,429 | 737 | 221 | 25 |
| 51151 | 352 | 130 | 33 | 21 | 11 | 1,262 | 462 | 228 | 21 |
| 44024 | 415 | 101 | 34 | 36 | 10 | 1,292 | 714 | 170 | 33 |
| 10310 | 407 | 104 | 34 | 28 | 9 | 1,291 | 625 | 191 | 20 |

## Why each failed

**46642: [a cold start crowds the first gateways](bugs/cold-start-crowds-first-gateways.md).** Gateways took 3.5 to 11.5 s to come up with 10 GB of logs, and the coordinators called all 14 down after 3 s.
Then 1,439 of the 2,400 feeders moved at once, while only four gateways were up. The refills ran into the next case, and after 3 minutes no device had attached. I had expected only a long wait for the logs.

**55588: one cramped disk cramps all.** A gateway keeps a twentieth of its disk in reserve, 12.6 GB here, and had about 13 free. Before time 0 one gateway was found slow, and its feeders moved. At 21 s it had too little room, and within 63 s twelve more had.
Each one's feeders move, and their heirs refill a horizon on disks that are as full. The backlog drained, but two minutes later three gateways owned all feeders, and over 2,000 feeders had one copy.
The drill would have waited 8 minutes for the repair, so I ended it. The disks were too small, but moving the feeders used up what room was left.

**17408: 82.5 million readings of the past were "whole on only one running gateway".** They are the oldest 110 s of the horizon, of 74 feeders of the dead gateway. The record suggests that they had two copies:

- Two sealed files, of 71.1 and 67.7 MB, match them in time and size. The table `sealed` has each as kept on two gateways, 1 and 6, and 3 and 1.
- Gateways 1 and 6 keep 1.90 bytes of that time's files for each reading that the judge found there. The other eleven keep 1.69.
- The judge reads by `locate_blocks_after`, which leaves out sealed blocks that are newer than the log's trim mark. So it misses a repair's copy on a gateway that has not trimmed that far.

That is no proof, since the disks were gone before anyone could decode the files. Each of the two files was also copied to three more gateways, which dropped it again.
The 144 marks came at 58 and 63 s, after the drain, with the cause `gateway_unheard`. The first came as feeders began to move to other owners. Why a gateway was unheard was not traced.

**65374: fifteen gateways are still too few for a site's loss.** Nine of the ten survivors had no time to spare. From the flood's third second they acked 11 to 13 million readings a second of 20, as the last time.

**51151: devices acted the wrong way 1,038 times, for up to 535 ms,** from the edge at 10.9 s. All but one were on one simulator, whose host withheld 1.3 CPU-seconds in about that second, and where a thread ran 347 ms late.
The other was on a thread that once ran 389 ms late. A run is void only by the lag's p99, so the judge allowed nothing for those stalls. The stalls are the likely cause, but were not matched to each device.
The 21 gateways acked 17 to 20 million a second from the flood's next second on, and drained in 3.1 s. The marks began with a `handover` at 40.5 s, 5.5 s after the site's return, which fits [marks-wait-for-refill](bugs/marks-wait-for-refill.md).

**44024: two gateways never caught up.** All eleven survivors had no time to spare, and acked 11 to 16 million a second of 25 from the flood's third second. Sampling ended at 45 s, and the backlog was still there at 75 s.

| From 48 to 62 s | Busy | Datagrams a second | Readings acked | Recalled | Fetched | Backlog shed |
|---|---|---|---|---|---|---|
| Gateway 1 | 100% | 35,000 | 395,000 | 255,000 | 163,000 | 290,000 |
| Gateway 3 | 99% | 31,000 | 763,000 | 221,000 | 3,102,000 | 185,000 |
| Gateway 1 from 30 to 44 s, with live readings | 100% | 66,000 | 1,529,000 | 25,000 | 170,000 | 10,000 |

So a gateway with only backlog to take acked a quarter of what it had before, while most others had next to nothing to take. The coordinators moved owners almost every second, and then gateway 8 was as busy.
No profile was taken, so what filled those gateways' time is not known. The simulator's lag can't explain a busy gateway, but the run was void and has not been repeated.

**10310: direct devices make calm edges late.** The first took 103.7 ms, against 78.7 and 90.9 without them, and nine tenths of the fleet were simulated on time for it. Gateways were found without spare time 34 times. The cause of the delay was not traced.

## Where the time goes

Seed 17408, in cores of processor time, without the overlay. The busiest process is in brackets.

| Seconds | Gateways | Relays | The other roles | Simulators |
|---|---|---|---|---|
| 0 to 7, calm, while sealing | 6.6 (0.57) | 1.8 (0.23) | 1.2 | 20.9 (0.78) |
| 10 to 18, all faults | 10.1 (0.85) | 2.4 (0.31) | 1.8 | 30.8 (1.19) |
| 26 to 44, after the gateway's return | 12.5 (1.10) | 1.7 (0.23) | 1.6 | 21.0 (0.77) |

**An old cluster's gateways work hardest after the storm.** They copied 9.8 GB, sealed at once what had passed the horizon, and had some readings on one copy for 86 s. The worst edge was the first, in calm, at 2.1 times the home links' 42.5 ms.

The run took under 6 minutes: 99 s to write the logs, 85 s more until time 0, and 129 s until storage was read back. The first host added up the past in 38 s.
