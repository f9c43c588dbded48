# Drills on separate machines

**The question.** Do the promises hold with real links, real power cuts and separate clocks, and does the cost of a
reading stay flat from 1 to 20 million devices? Current figures are in `docs/scale.md`. This page has the runs of 0.1.0,
then [those of 0.2.0](#after-010). [machines-at-full-size.md](machines-at-full-size.md) has the later ones.

## Method

- **Machines.** AMD EPYC VMs with 2 to 8 cores and 4 GiB a core, up to 216 in one drill. Traffic goes through a
  user-space tunnel on each VM: a 2 ms round trip, MTU 60,000 unless stated, datagrams of at most 1,200 bytes
  either way. The tunnel took three to fifteen times the CPU of the server behind it, and is not counted. Up to 1.8
  cores of a VM were stolen by other tenants during a run. So every figure is one run on noisy machines.
- **Layout.** `prepare`, `drill --host` and `collect`, as `docs/reference/drills-on-hosts.md` gives them. One server on each
  machine unless stated, and simulators on machines of their own. "Three sites" adds delay up to a 6 ms round
  trip, with the simulators spread over the sites too, so most frames cross between sites on top of their home link.
- **Scenarios** that are not in `drills/` step between 50, 49.75 and 50.25 Hz every 0.7 to 1.8 s. A fault from
  outside can be timed only to about half a second, so some edge has to fall just after it.
- **Load by role** is from `/proc`, sampled each second on each host between time 0 and the end of sampling.
- **Clocks.** Each host bounds its offset from the first host by round trips at the start and at the end. The error
  is a bound: 2.6 to 3.8 ms for a host 6 ms away, 0.6 ms within a site, and twice that between two hosts. It is small
  beside the 27 ms or more by which the bundled runs that passed met 100 ms. Without NTP the VMs drifted up to 45 ppm apart
  (7.2 ms in 145 s), which would have been 80 ms in a soak. All runs after the first three had chrony.

## Random scenarios

`nordlicht scenario --seed N`, each on a machine of its own, judged by the drill. From `e1a44fa` on, `audit/check`
read each record too.

| Commit | Seeds | Devices, cores | Passed | Void | Failed |
|---|---|---|---|---|---|
| `1067ce7` with debug prints | 1 to 200 | 20,000, 4 | 132 | 63 | 43, 68, 80, 99, 192 |
| `5864cc8` | 201 to 260 | 12,000, 8 | 37 | 21 | 225, 233 (late by 290 ms; not looked into) |
| `1b8251e` | 1 to 108 | 12,000, 8 | 100 | 5 | 43, 80, 99 |
| `e1a44fa` | 109 to 200, and 43, 68, 80, 99 | 12,000, 8 | 92 | 3 | 80 |
| `b9840e2` | 1 to 200 | 12,000, 8 | 187 | 13 | None |
| `aeb6fe1` | 1 to 200 | 12,000, 8 | 170 | 29 | 80 |
| `aeb6fe1` | Those 29 void ones | 6,000, 8 | 26 | 3 (83, 101, 146) | None |

The void runs of the last two commits had a lag of 5.0 to 13.8 ms. All were safe and live, and all but one on time
(182, at 126 ms). Most are direct fleets, whose simulator shares 8 cores with every server.

**Seed 80 is open.** It was late in four of its five runs, by 19 to 64 ms, and always safe and live. All that a
controller sends is delayed by 150 ms. It gives way after 50 ms, but its last renewal reaches the coordinators late
and holds the lease that much longer, so the takeover takes 603 ms and not 500. `docs/internals/control.md` states the limit. The
one pass had a luckier phase, and was taken for a fix at first.

| Found | Cause |
|---|---|
| The step at the end of a swing was answered 200 to 300 ms late (43, 68, 80, 192) | The controller. Fixed in `613f234` |
| A reading twice in one log (99) | The drill: a repeating `corrupt` flipped the same bits back, and revived blocks that had been repaired (`49ac872`) |
| A feeder over its limit for 2.4 s (194) | Only the audit calls that a failure. Its full order lapsed in dips of the load (`8f296c2`) |
| Bundled fleets were void after a long outage | Their devices went direct, on one simulator thread (`bf78926`) |

## Deterministic simulation

| Commit | Seeds | Failed |
|---|---|---|
| `1067ce7` with debug prints | 1 to 20,000 | 4010 and 14847 (false activations), 4999 (an aggregator lacked windows) |
| `1b8251e` | 20,001 to 47,000 | 3 false activations, among them 28862 and 45247 |
| `e1a44fa` | 1 to 51,300 | 4010 |
| `b9840e2` | 1 to 67,500 | 4010 and 12110: after a blackout cluster time resumed behind, and old readings looked fresh (`ddf0035`) |
| `aeb6fe1` | 1 to 100,100 | None |

About one seed in 10,000 failed at first, so a quick fixed set would have found none of these.

## Power loss, a partition, replaced machines

`5864cc8`, MTU 1,500, 200,000 devices for 145 s. Four machines had a gateway, and three had one of each other role. In
turn: a gateway's machine lost power, with its unsynced writes; so did a control machine; a gateway and a control
machine were each cut off for 8 s; then one of each was destroyed, and replaced by a new machine with an empty disk.

Safe, live and on time: all 145 million readings acked and on two gateways, loop p99 67.1 ms, times within 12.5 ms.
`audit/check` holds 29 of 30 promises. It fails `quick_takeover`, at 593 and 1,074 ms, and the judge's `takeover_ms`
agrees. Both count from the declared start of the fault. The machines really went 0.1 to 0.5 s and 0.5 to 0.8 s after
that, which leaves 90 to 490 ms and 270 to 570 ms. So this run can't decide the 500 ms. Pauses that the drill timed
itself gave 373 to 405 ms across machines.

The same scenario on `7bc066f`, in three sites and with MTU 60,000, was safe, live and on time (95.5 ms), but **void**:
the simulators lagged 5.9 ms. It was not repeated. Its takeovers work out at under 430 ms, and at 180 to 580 ms.

## A flood on the gateways' links

400,000 devices on three gateways flood tenfold from 6 to 26 s. One gateway loses power at about 14.5 s and is back at 29.

| Commit | Gateways' links | Offered at peak | Loop p99, 44 edges | Backlog | Times within |
|---|---|---|---|---|---|
| `5864cc8` | No cap, MTU 1,500 | 22.7 million frames/s | 61.4 ms | Drained in 10.2 s | 4.4 ms |
| `5864cc8` | 1 Gbit, MTU 1,500 | 25.0 million | 63.5 ms | **15.7 million readings never acked** | 6.1 ms |
| `30d0cea` | 1 Gbit, three sites | 25.3 million | 64.0 ms | Drained in 8.9 s | 5.1 ms |

The first run didn't fill the links: the gateways' sockets dropped the excess. With the cap, 7.8 Gbit/s were offered
to links of 3, and then 2. The cap drops more than it queues, so a gateway's round trip rose only to 10 to 30 ms.

The loop never noticed. The second run found a collapse that outlived its cause, and that no drill on one machine
had shown. When the dead gateway came back, placement fled from saturated gateways although all were saturated. The
map changed every 3 s, all 240 feeders landed on one gateway, each move started a repair (40 to 110 MB/s), and acks fell
from 2 million a second to 250,000. Paced repairs and greetings that back off (`f74c89a`) were enough to pass. Placement was
hardened after that (`543a359`). The drain still misses the 5 s that `storm.toml` is held to.

## Direct devices lose their gateway

One VM's tunnel can't carry 300,000 direct devices (1.5 million datagrams a second), so half of the gateways, one
failure domain, were killed at once. Three sites.

| Commit | Devices; losing theirs | Gateways, relays, simulators | Loop p99, median and worst edge | All acked again | Verdict |
|---|---|---|---|---|---|
| `6e4c511` | 60,000; 10,000 | 6, 9, 18 | 343, 356 ms | 3.1 s | Late |
| The same, longer transmit queue | 60,000; 10,000 | 6, 9, 18 | 80, 99.5 ms | 3.1 s | Passes |
| `aeb6fe1`, short queue again | 60,000; 10,000 | 6, 9, 18 | 349, 375 ms | 3.1 s | Late |
| `86b2642` | 200,000; 100,000 | 30, 86, 90 | 69, 80.5 ms | 3.3 s | Passes |
| `86b2642` | 600,000; 300,000 | 34, 82, 90 | 147, 176 ms | 34 s | Late |
| `86b2642` | 600,000; 300,000 | 84, 52, 70 | 233 ms, infinite | 3.2 s on 69 hosts, 15 s on one | Late, and 10,288 reversions on that host |

"All acked again" is when the last device had an ack for a reading that it took after the fault. All six were safe.

**300,000 is a miss.** The largest that passed is 100,000. Edges at 600,000 were late before the fault too: a changed
command is 1.2 million datagrams, 15,000 to 23,000 for each relay's tunnel. With 34 gateways, the survivors each had to take
176,000 datagrams a second and the resends. With 84 they coped, but one simulator's host dropped 47,000 of its own
datagrams a second. More machines would be needed than the 256 that this network serves without extra delays. The relays
themselves used at most 0.44 cores. Real interfaces should do far better, but that is not measured.

Two faults showed only here:

- A relay wrote 13,000 datagrams faster than its interface drained, and the 2,000-packet transmit queue dropped the
  rest in silence. A quarter of the devices waited for the next renewal. The other runs had a queue of 30,000.
  `1dfe168` lets a full queue slow the relay, but the tunnel's interface drops without pushing back, so it didn't help here.
- Off loopback, simulated neighbours share a port. The relay sent that port one copy, the simulator gave it to one
  device, and fleets of over 4,000 devices a host never became steady (`b5a1a65`). The first guess was the transmit queue.

Direct access cost the gateways 2.7 to 3.7 µs a reading, and the relays 5.4 to 8.6 µs, for 77,000 to 111,000 readings a
CPU-second. A reading is one datagram in and about half a datagram out. At the design's 0.85 µs to receive and 2.8 µs
to send, the kernel alone would take 2.3 µs of the gateway's share.

## Four million devices in three sites

| Commit | Scenario | Servers (gateways, relays) | Loop p99 | Readings a CPU-second | Verdict |
|---|---|---|---|---|---|
| `1b8251e` | A gateway loses power | 33 (15, 9) | | | The read-back failed |
| `79ad466` | A gateway loses power | 33 (15, 9) | 120.9 ms; the other 35 edges at most 65.1 | 3.79 million | **Late** |
| `79ad466` | `worst-day.toml` | 28 (14, 4) | 70.0 ms, takeover 382 ms | 3.85 million | Passes |
| `ae00508` | `fleet.toml` | 28 (14, 4) | 65.0 ms | 3.79 million | Passes, and the audit too |
| `4776a2f` | `worst-day.toml` | 28 (14, 4) | 70.6 ms, takeover 373 ms | 3.30 million | Passes, and the audit too |
| `4776a2f` | A gateway's machine is destroyed | 33 (15, 9) | 66.8 ms | 3.29 million | Passes, and the audit too |

The last row took 6.1 cores in all: gateways 4.6, relays 0.9, controllers 0.3, aggregators 0.15 and coordinators 0.13.
The machines had 168 cores, mostly for their tunnels. Every device was acked again within 5.2 s, and all 800 million
readings were on two of the gateways that were left.

- The read-back asked for 252 pages at once, where an aggregator serves 64 (`79ad466`).
- The late edge came 7 s after the fault. Of one simulator host's devices 56% waited over 80 ms, in all regions, and
  on every other host at most 0.2%. That points to a stall of that VM or its tunnel, which was not proved.
- The last two rows cost 15% more CPU a reading than the earlier ones. So did the simulators, by 13%, which
  suggests busier hosts. A regression is not ruled out.
- The goals of 4 million readings a CPU-second, and of a loop within 15 ms of the floor, are **missed** here. The loop is
  22 to 28 ms above a floor that leaves out the three trips between machines, up to 9 ms. In one site the soak was 13
  to 20 ms above it.
- `backlog_drain_s` read 18 and 30 s on `79ad466`, and 7.4 and 8.8 s on `4776a2f`, which **misses** 5 s. Among 20 million readings a second some reading on a lossy link is nearly always
  2 s old, so that figure hardly ends at this size. The simulators' threads, taken singly, were clear in a median of 3.5
  and 3.8 s after the kill on `79ad466`.

## Growth

Twenty seconds, no fault, three sites, four gateways and two relays for each million devices, and three of each other
role. 1 and 4 million ran on `ae00508`, and 20 million on `86b2642`. All three pass, and `audit/check` agrees. The figures
are in `docs/scale.md`, and none of them is extrapolated.

- **CPU a reading** was 351, 278 and 286 ns. From 4 to 20 million it is flat within 3%. One million costs 26% more, which
  misses the 20%: the nine central servers use 0.35 cores there, and 0.5 at four times the load.
- **The busiest process** is always a gateway, at 0.29, 0.34 and 0.41 cores: 20% and 18% more at each step, and so a
  **miss** over the whole range. The mean is 0.28, 0.27 and 0.30. Part of the gap is taking the worst of 4, 16 and 80
  unequal VMs. Part is real: a gateway's copies spread over all the others, and its log and link threads rose from 17 to
  34 ns a reading.
- **Controllers** hear from every gateway and relay: 5,000, 9,000 and 34,000 datagrams a second, for 0.09, 0.12 and 0.19
  cores. With 86 relays and 30 gateways it was 49,000. That follows the number of servers and not of devices, and is the
  first thing that would need a tree.
- **Coordinators** went from 0.02 to 0.08 cores and from 33 to 71 MB, with members and feeders.
- **Aggregators** are replicas, so each grows with the feeders: 0.02 to 0.18 cores.

## Soak

`drills/soak.toml`: a million devices for 30 minutes on 13 servers in one site, with a fault about every minute and
retention after 13 minutes. Each cell is the highest value of any such server in the two minutes around that time.

| `1b8251e`, minute | 1 | 5 | 10 | 15 | 20 | 25 | 29 |
|---|---|---|---|---|---|---|---|
| Gateway memory, MB | 282 | 389 | 629 | 701 | 752 | 784 | 755 |
| Gateway data, GB | 1.1 | 2.8 | 5.7 | 7.5 | 8.8 | 9.3 | 8.4 |
| Aggregator memory, MB | 63 | 95 | 268 | 148 | 139 | 237 | 145 |
| Aggregator data, MB | 4 | 8 | 14 | 21 | 28 | 34 | 40 |

It passes: 9.0 billion readings acked, all 20 edges between 55.9 and 62.2 ms with no trend, takeover 405 ms, 3.06
million readings a CPU-second. The median ack took 255 to 326 ms in each five minutes. Controllers, relays and
coordinators stayed within 4 MB of 25, 64 and 33 MB. An aggregator peaks after its restart, as it refills.

Gateways' memory did not stop at the horizon, but rose by another quarter until minute 20, and peaked at 880 MB. Their
data levels off above the 5.9 GB of an even share: the gateway that is killed every six minutes holds less than the
others, and all four hold a third more than two copies need, probably from moved feeders. That would have filled an
8 GiB disk, so both soaks ran on larger ones.

| `b9840e2`, minute | 1 | 5 | 10 | 15 | 20 | 25 | 29 |
|---|---|---|---|---|---|---|---|
| Gateway memory, MB | 255 | 408 | 649 | 691 | 718 | 725 | 711 |
| Gateway data, GB | 1.1 | 2.7 | 5.6 | 7.3 | 8.5 | 8.4 | 7.7 |
| Aggregator memory, MB | 60 | 92 | 204 | 140 | 134 | 236 | 135 |

The second soak passes too: edges from 54.5 to 64.2 ms, takeover 384 ms, ack p99 518 ms, 2.91 million readings a
CPU-second, and 736 MB at most. Its last ten edges average 59.6 ms against 56.7 for the first ten, and its median ack went
from about 320 ms to 408 in the last five minutes. One run can't tell that from noise. `audit/check` did not finish the
first soak's record within 500 s, so only the judge has read the soaks.

# After 0.1.0

The same kind of VM and method, with three changes. Simulators and gateways had 4 cores. The transmit queue was left at its
default. Each host's packets and each process's kernel time were sampled. The VMs' speed moved a good deal within the hour: on one set
0.1.0 did 2.38 million readings a CPU-second, where it had done 3.79. So only runs on the same VMs compare.

## Runs on the way

| Commit | Random seeds | Passed | Void | Failed |
|---|---|---|---|---|
| 0.1.0, two at a time on 8 cores | 1,001 to 1,132 | 98 | 34, nearly all direct | None |
| `790135a` | 1,201 to 1,284 | 84 | None | None. The audit objected to two, and was wrong both times (`8431912`) |
| `0745501` | 1 to 200 | 196 | 4, three of them on a VM that lost a fifth of its time | None |
| `0745501` | Those 4, on other VMs | 4 | None | None |

A first 1,200 deterministic seeds on `0745501` passed, and among some thousands more, cut short by a time limit, 206404 failed:
a coordinator's time was 1.4 s behind after a blackout.

| Commit | Drill | Loop p99: median, worst edge | Readings a CPU-second | Verdict |
|---|---|---|---|---|
| `790135a` | `fleet.toml`, three sites, relays on 2 cores | | | **Never steady** |
| `790135a` | The same, relays on 4 cores | 65.9, 70.8 ms | 3.55 million | Passes |
| `790135a` | `worst-day.toml`, three sites | 64.8, 67.9 ms | 3.67 million | Passes. Takeover 404 ms, drain 2.8 s |
| `790135a` | 4 million, with queries and an export | 65.5, 67.6 ms | 3.55 million | Passes |
| `790135a` | The flood, with a power loss | 65.6, 301.8 ms | | **Late.** Drain 8.4 s |
| `790135a` | Power cuts, a partition, two machines replaced | 61.1, 81.6 ms | | Passes. The audit calls takeovers of 531 to 551 ms slow, from their declared times |
| `7484ad3` | `fleet.toml`, one site, slow VMs | 67.2, 68.4 ms | 2.65 million | Passes |
| 0.1.0 | Its fleet for 14 s with 12 edges, the same VMs | 72.4, 78.1 ms | 2.38 million | Void |
| `7484ad3` | The same | 70.1, 77.4 ms | 2.62 million | Passes |
| `7484ad3` | The same, relays on 2 cores | | | **Not steady** after 55 s, and stopped |

- **The late edge** was three whole concentrators that missed one command. A renewal and a change had been signed within a
  millisecond. One relay skipped the renewal, and the other's copy of it arrived after the change, and took its place in the simulated
  concentrator's queue. The real concentrator compared fences, and the simulated one now does (`7484ad3`).
- **Never steady** is a collapse that feeds itself. Four million devices boot in 8 s. Each relay's tunnel carried 120,000
  datagrams a second, and unanswered devices kept asking every 400 ms: 2 million datagrams a second, against 0.1 million
  when steady. A first backoff (`570eccb`) did not end it: the relays shed 83% of hellos, and the offered rate stayed flat.
- **In three sites** a step's first copy reached a simulator after 16 to 29 ms, 21 at the median. Up to 9 of that is three trips
  between sites. The fourth trip adds 3, and the concentrator and the link 41. The slowest regions set the p99.

## Direct access, at a sixth of the size

The earlier runs killed half of the gateways, so 300,000 devices needed a fleet of 600,000. If the failure domain that dies has
most of the gateways, it owns most of the feeders, and the other holds all their copies. That needs a smaller fleet, and is harder
on the survivors. These runs sized it: 68,000 devices in one site, 23 simulators, 12 relays, and 16 gateways of which 12 die.
[fan-out.md](fan-out.md) has the runs before them.

| Commit | Cores of a simulator, a relay | Loop p99: median, worst edge | All acked again | Verdict |
|---|---|---|---|---|
| `a1affb0` | 4, 4 | 66.6, 73.2 ms | 3.1 s | Passes |
| `a1affb0` | 2, 2 | 72.9, 83.3 ms | 2.9 s | Passes |
| `a1affb0` | 4, 2 | 67.4, 70.0 ms | 3.1 s | Passes |
| `7484ad3`, slow VMs | 4, mostly 2 | 85.1, 108.5 ms | 4.0 s | **Late** on one edge of 16 |

Before those, 75,000 devices on 11 simulators of 2 cores were void and late (157, 352 ms).

## Deterministic seeds

| Commit | Seeds | Failed |
|---|---|---|
| `5e7978d` | 1 to 100,000, less 5,000 that met a time limit | 19358 and 90965 (false activations); 23083, 45123 and 79515 (not recovered in time) |
| `b9eb3e0` | 1 to 100,000 | **43524 and 85039**, false activations, fixed in `0d21f6d`. The 100,000 were not run again. The longest takeover after a lone fault was 470 ms |

## The last runs

All on `b9eb3e0` unless stated, in three sites, on VMs about as slow as those on which 0.1.0 did 2.38 million. `audit/check` agreed
with the judge on every record that it read. Its verdict on the last two floods was not collected.

**Random seeds 1 to 200**, with 12,000 devices on 8 cores: 199 pass, and none is void. **Seed 140 was late**, at 116 ms, and was
safe and live ([fan-out.md](fan-out.md) has the fix). The audit also objects to 34 and 100, direct fleets under a swing, whose tracking
was 98.9%. That was not looked into.

| Drill | Relays, and their cores | Loop p99: median, worst edge | Readings a CPU-second | Verdict |
|---|---|---|---|---|
| `fleet.toml` | 4 of 4 | 72.8, 74.7 ms | 2.77 million | Passes |
| `worst-day.toml` | 4 of 4 | 75.8, 81.8 ms | 2.70 million | Passes |
| Growth, 4 million | 8 of 2 | 82.7, 89.1 ms | 2.61 million | Passes |
| 4 million with queries, an export, and a machine destroyed | 8 of 2 | 82.6, 99.2 ms | 2.42 million | Passes. Drain 4.1 s |
| Power cuts, a partition, two machines replaced | 3 of 4, shared | 60.8, 94.7 ms | | Passes |
| Growth, 1 million | 2 of 2 | 104.7, 119.0 ms | 2.10 million | **Late** and void |
| The same, a quarter of the alarms | 2 of 2 | 91.2, 104.3 ms | 1.70 million | **Late** |
| The same, all alarms | 4 of 4 | 92.8, 99.4 ms | 1.89 million | **Void**, on time |
| The flood | 2 of 2 | 94.0, 112.3 ms | | **Late.** Drain 9.5 s |
| The same, a quarter of the alarms | 2 of 2 | 74.1, 112.2 ms | | **Late.** Drain 8.1 s |
| The same, all alarms | 4 of 4 | 69.4, 90.2 ms | | Passes. Drain 5.9 s |

- **Alarms cost time on these links.** A region of 83,000 meters raises 138,000 a second until its command comes. With 12 regions
  on two relays that is seven times what their tunnels carried, and the command waits behind them: the first copy came 59 ms after the
  step. 0.1.0 took 64.6 ms there, though on relays of 8 cores, and the flood's median edge was 65.6 ms on 2-core relays before alarms.
  A quarter of the alarms (`alarm_every` over 8, never committed) was still late, and in the estimator's model it took 14 ms to see a step
  among 100,000 meters, against 9. So the rate stayed, and `docs/scale.md` sizes relays by it. **This is open**: the burst should be bounded
  by what the relays can take, for the whole fleet, and not by region.
- **The flood that passed was gentler.** Its gateway lost power at about 21 s and came back at about 36, not at the declared 14.2 and 31.
  So two gateways carried the flood for 5 s and not 12, and its drain doesn't compare with the others'.
- **Takeovers** were at most 429 ms from their declared times. Each host sent the first a datagram every 5 ms, which shows that the three control
  machines really went 0.23 s before, 0.02 s after and 0.12 s after those. The first may therefore have taken up to 0.23 s longer than the judge
  says, if it held a lease. Two edges just after the partition took 95 and 88 ms.
- **Growth** misses the 20% between 1 and 4 million, at 529 and 383 ns a reading. The gateways are within 3%, and the busiest within 4%.
  Twenty million was not run again.
- **The goals** of 4 million readings a CPU-second, and of 15 ms over the floor, are missed on these machines. The one fair pair above
  has this code 10% cheaper than 0.1.0.

### Soak

`343909b`, in one site, on 14 VMs. Safe and on time, with 9.0 billion readings acked, edges from 59.6 to 77.4 ms with no trend, a takeover of
417 ms and 2.24 million readings a CPU-second. It is **not live**: one device fell to its default at 681.8 s.

A stopped relay had come back at 680, so the whole fleet greeted at once. From 680.8 both controllers were short of fresh votes, leases ran out, and
the device's region had no command for 1.27 s. The likely cause is that hellos held up the readings and sentinels on the three simulators'
tunnels, which was not proved. The relay's three other returns did no harm. Devices should spread that greeting, and don't yet.

| Minute | 1 | 5 | 10 | 15 | 20 | 25 | 29 |
|---|---|---|---|---|---|---|---|
| Gateway memory, MB | 253 | 388 | 614 | 688 | 725 | 732 | 721 |
| Gateway data, GB | 1.0 | 2.6 | 5.5 | 7.8 | 8.9 | 9.0 | 8.0 |
| Aggregator memory, MB | 59 | 97 | 207 | 147 | 139 | 237 | 159 |

`audit/check` had not finished this record after 13 minutes, when the machines were given up. So again only the judge has read a soak.

### Direct devices lose their gateway

**Not run, so 300,000 is still a miss.** The plan was 366,000 devices on 233 VMs, with 120 of 144 gateways dying to make up about 305,000.
The machines could not be had. The runs at a sixth of the size suggest that it passes on quiet VMs and is marginal on slow ones.

In the slow one of those, the kernel took 2.23 µs for each of a gateway's datagrams and 5.33 for a relay's, by the processes' system time and the
interfaces' counts. That is 77% of the 13.1 µs that a reading cost, where the estimate had been a fifth. So the relay's work made direct access
quicker and safe on default queues, but hardly cheaper: only fewer datagrams would.
