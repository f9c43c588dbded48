# Four million devices in three sites

## The questions

1. Does the worst day pass with all 4 million devices, when no server waits for a core? On one machine [the simulator crowds the servers out](where-the-time-goes.md).
   [The last try on separate machines](separate-machines-again.md) had four relays, whose links filled at boot. `site-worst-day` has nine, and the same fleet, grid and faults.
2. Is `site-storm` on time and live with 4 million, now that backlogs have [a lane](backlog-lane.md)? Its relays' VMs were full of the network's work, so they get 8 vCPUs.
3. Is memory flat after the first horizon with 2 million devices, and what does a reading cost with sealing? That takes 30 minutes on an idle machine, with 70 GB of disk.
4. Added later: does the worst day also pass with 53a4524b, which changed the relief of gateways and Raft's start? Three runs, whatever they show.

The smallest cluster for the first two has a VM for each gateway and relay, one for each site's other roles, and one for each 95,000 simulated devices: about 70. The third needs half of those.

**The answers.** The worst day passed 4 runs of 12, and none of the three with 53a4524b. No drill of a site's loss passed. The 30 minutes were valid and on time, but not live.
All 20 runs were safe, and acked every reading. `national-tenth` and `national` were not played, since the steps before them failed.

## The machines, and the help that they got

VMs of a Zen 4 on shared hosts. The sites are 6 ms apart, and the simulators 3 ms from each. Traffic goes through an overlay network on the VMs' own cores, with an MTU of 60,000. Clocks follow chrony.
A loop at idle priority keeps each vCPU that the drill uses awake. From the second run on, the VMs that had stalled most were left out.

| Set-up | vCPUs of a simulator's, a gateway's and a relay's VM | In use | Also |
|---|---|---|---|
| A | 4, 4, 8 | 3, 2, 4 | The other vCPUs sleep |
| B | 4, 4, 8 | 3, 3, 3 to 5 | The other vCPUs are offline |
| C | 8, 8, 8 | 3, 4, 3 or 4. Some storms had one more on simulators or gateways | The same, and the buffers of `deploy/sysctl.conf`, which I had forgotten in A and B |

**Taking the unused vCPUs offline helped most:** the hosts withheld 199 s in place of 1,360, though the seven worst VMs were also left out. I think that the overlay's threads had been landing on sleeping vCPUs. C's changes were not tried singly.
From the third run on, a real-time thread on each vCPU noted every wait of over 4 ms.

## Every run

One after another, each with a new seed. Lag is the simulator's, at p99.

| `site-worst-day`, seed | Commit, set-up | Verdict | Lag, ms | Edges on time, of 8 | Worst, ms | Ack p99, s | Withheld, s | What went wrong |
|---|---|---|---|---|---|---|---|---|
| 66101 | 78fcf338, A | Late, not live | 3.0 | 6 | 104.7 | 10.3 | 1,360 | 6,136 needless marks. Three gateways each lost over a core |
| 66102 | 78fcf338, B | Late | 2.1 | 7 | 101.6 | 2.7 | 199 | Two regions were signed 25 to 35 ms late. Not traced |
| 66103 | 78fcf338, B | Late, not live | 2.4 | 7 | 157.9 | 5.5 | 248 | A simulator stalled for 95 ms at the edge. 438 marks and 179 reversions, while a gateway and a simulator each stalled for 10 s in all |
| 66104 | b69d1f98, C | **Pass** | 2.0 | 8 | 83.3 | 1.6 | 122 | |
| 66105 | b69d1f98, C | Void | 288 | 1 | Never | 2.8 | 132 | One simulator's vCPUs stalled for 37 s in all. 315,159 reversions |
| 66106 | b69d1f98, C | Late, not live | 2.0 | 5 | 169.8 | 1.5 | 202 | Two relays stalled, and one simulator's commands were held up. 2 reversions |
| 66107 | b69d1f98, C | **Pass** | 2.1 | 8 | 84.2 | 1.4 | 174 | |
| 66108 | b69d1f98, C | **Pass** | 2.1 | 8 | 89.3 | 1.1 | 189 | |
| 66109 | b69d1f98, C | **Pass** | 2.1 | 8 | 82.0 | 1.6 | 217 | |
| 66110 | 53a4524b, C | Late | 2.2 | 7 | 104.0 | 2.5 | 212 | Two regions were signed 20 ms late, and arrived 20 ms after that. No stall was seen. Not traced |
| 66111 | 53a4524b, C | Late | 2.4 | 6 | 148.6 | 1.9 | 225 | A relay stalled for 12 s in all, and for 51 ms at one of those edges |
| 66112 | 53a4524b, C | Not live | 2.4 | 8 | 86.5 | 4.0 | 253 | 228 marks from 3.3 s, before any fault. A gateway stalled for 14 s in all |

b69d1f98 was a trial commit. 53a4524b differs from it in five lines of the gateways' placement and in Raft's start, neither of which is on a command's way. Its runs had other VMs, so these runs can't tell the builds apart.
`audit/check` read the records of 66107 to 66109, and all 63 promises held. It read no other.

| Drill | Commit, set-up | Verdict | Lag, ms | Edges on time, of 22 | Worst, ms | Ack p99, s | Needless marks | Withheld, s |
|---|---|---|---|---|---|---|---|---|
| `site-storm` | 78fcf338, B | Void, with 13 reversions | 9.6 | 2 | Never | 32 | 0 | 576 |
| | 78fcf338, B | Void | 6.8 | 8 | 172.5 | 32 | 0 | 385 |
| | b69d1f98, C | Void, with 493,976 reversions. Two simulators stalled for 24 and 31 s | 6.6 | 10 | Never | 11.6 | 0 | 564 |
| | b69d1f98, C | Late, not live | 3.0 | 21 | 126.8 | 16.1 | 509 | 233 |
| `site-storm-roomy` | b69d1f98, C | Late | 2.9 | 17 | 279.2 | 6.3 | 0 | 470 |
| | b69d1f98, C | Late, not live. A gateway stalled for 28 s | 1.9 | 21 | 133.5 | 11.9 | 7,404 | 348 |
| `site-split` | b69d1f98, C | Late, not live | 2.1 | 21 | 107.4 | 5.7 | 1,716 | 215 |

Without the takeover's allowance, the edge just after the loss took 215 to 256 ms. `site-storm-roomy` has 21 gateways and 12 relays, and had no spare VM for a server.

## What the failures show

- **One simulator of 40 is 2.5% of the fleet, so one stall at an edge makes the p99 late.** I took three edges with a tail at 450 ms and no stall for a lost command in a relay.
  In each, all the late feeders were on one simulator, across regions and relays, whose commands arrived 75 to 170 ms late. Many of its devices then acted only on the next renewal.
- **A relay that stutters makes its regions late,** by up to 55 ms before the signing. That is the product's: it bears a dead relay better than a slow one.
- **Fifteen gateways are too few for a site's loss in a storm on these machines.** In the second storm, their load was 0.51 in calm and 0.95 after the loss. Their overlay's thread is 97% busy at 160,000 datagrams a second, and they ack 10 to 13 million readings a second of 20.
  With 21 they acked 13 to 19 million, and in the run without a stalling gateway the backlog drained in 2.8 s.
- **Repair competes with live readings.** In the second storm, the survivors fetched 14 to 17 million readings a second for new copies while they accepted 7 to 9 million.
- **Marks outlast a site's return.** In `site-storm` and `site-split` all had the cause `handover`, and they ended 4.5 and 5.1 s after the return, where 3 are allowed. That fits [marks-wait-for-refill](bugs/marks-wait-for-refill.md).
- **The worst day's drain of 24 s is no backlog.** In every second, also before the first fault, about 50 of the record's `overdue` stretches are open, for some 0.4 s each. So the figure runs until the sampling ends. That is of 66102, where their number was back to that 4 s after the flood.

## Where the time goes

Seed 66107. Each row sums a role's VMs, in cores, from `/proc` once a second.

| | Measured | The limit, [as counted before](where-the-time-goes.md#the-limit) | Ratio |
|---|---|---|---|
| The worst edge, p99 | 84.2 ms | 42.5 for the home links, and 6 for two round trips between fleet and site | 1.7 |
| The servers in calm, without the overlay | 8.4 cores | 2.3 | 3.7 |

| Seconds | Role, VMs | Computing | In the kernel | Waiting for a core | On disk | The overlay | Withheld | Busiest thread: own, the overlay's |
|---|---|---|---|---|---|---|---|---|
| 0 to 7, calm | Gateways, 14 | 3.6 | 2.2 | 1.0 | 0.1 | 10.6 | 1.0 | 45, 50% |
| | Relays, 9 | 0.8 | 0.8 | 1.8 | 0 | 8.1 | 0.2 | 14, 44% |
| | The other roles, 3 | 0.7 | 0.3 | 0.6 | 0 | 1.4 | 0 | 18, 26% |
| | Simulators, 38 | 10.1 | 6.9 | 8.3 | 0 | 15.4 | 2.1 | 22, 36% |
| 10 to 18, all faults | Gateways | 5.5 | 3.5 | 5.6 | 0.1 | 14.9 | 1.1 | 70, 90% |
| | Relays | 0.9 | 0.9 | 1.9 | 0 | 8.2 | 0.2 | 16, 46% |
| | The other roles | 0.7 | 0.3 | 0.7 | 0 | 1.4 | 0 | 18, 27% |
| | Simulators | 16.6 | 6.8 | 11.2 | 0 | 18.4 | 1.8 | 37, 43% |

Milliseconds after an edge. A region or a simulator has finished once 99% of its devices have.

| Edge at, s | Typical device | Slowest 1% | Regions: half, 90%, last | Simulators: half, 90%, last |
|---|---|---|---|---|
| 3 | 50.2 | 82.6 | 78, 85, 89 | 82, 86, 89 |
| 6 | 51.4 | 84.2 | 82, 87, 91 | 80, 86, 109 |
| 10.05, as the gateway dies | 45.6 | 77.2 | 73, 78, 85 | 76, 79, 94 |
| 13 | 46.3 | 76.7 | 74, 79, 81 | 75, 80, 95 |
| 15.7, in the controller's pause | 45.8 | 76.1 | 73, 78, 80 | 75, 78, 85 |
| 40 | 45.3 | 80.6 | 73, 87, 90 | 81, 84, 85 |

**The command path mostly waits.** A command is signed about 27 ms after the edge, once enough votes have come, and reaches the median simulator 8 ms later. The home links take the rest. The storm adds nothing, and the slowest edges were in calm.
The last region was one of six, and the last simulator one of six, in eight edges. So neither is a part with more work.

**What stands in the way:** an edge has about 20 ms to spare, and these hosts stall single VMs for longer. The overlay costs over twice what the servers do. Dedicated machines with real cards were not tried.

## Thirty minutes

`site-soak` with 2 million devices, at 78fcf338 in set-up B, on 9 gateways, 6 relays and 22 simulators. **It was valid, safe and on time, and not live.** The hosts withheld 3,938 s.
All 18.0 billion readings were acked and read back. Its 20 edges took 68 to 84 ms, acks 0.92 s and windows 0.84 s at p99.

| In the two minutes up to | 2 | 6 | 10 | 12 | 14 | 18 | 20 | 24 | 28 | 30 |
|---|---|---|---|---|---|---|---|---|---|---|
| Largest gateway, MB | 311 | 509 | 739 | 755 | 925 | 943 | 1,000 | 883 | 979 | 992 |
| Gateways, ns a reading | 312 | 312 | 300 | 301 | 456 | 376 | 528 | 304 | 397 | 532 |

**Memory is level from the 14th minute on, and not from the 10th,** at 880 to 1,000 MB for 222,000 devices. That is well over the 600 MB that the short runs keep to. Half an hour can't rule out a slow rise.
Relays stayed under 225 MB and controllers under 60. Aggregators had 250 to 290, and one 520 for a moment.

Gateways cost 316 ns a reading in the first ten minutes, and 411 in the last ten, with sealing and repairs. All servers cost 521 over the whole run. Their disks ended with 10 GB each.

**4,793 answers were needlessly `stale`.** This build didn't log their causes, so I only matched their times:

| When | About | Beside it |
|---|---|---|
| 780 to 787 s | 1,800 | A restarted gateway came up after 12 s, and got its feeders back |
| 1,752 to 1,759 s | 700 | The coordinators found one gateway's disk slow, and moved its feeders |
| 1,780 to 1,787 s | 2,300 | 40,000 devices came back, and two gateways had no time to spare |
| Up to 30 s after a gateway's death | 40 | Windows that were minutes old |
