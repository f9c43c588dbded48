# Separate machines, at full size

**The question.** [machines.md](machines.md) ended with four misses: 300,000 direct devices, growth within 20%, a live soak, and a loop that alarms
had slowed to 75 to 119 ms. The [panel](panel.md), turns for greetings and a cheaper gateway came after it. Did they close those?
They did, though the last soak has no verdict. No product code changed for these runs. `docs/scale.md` has the figures of de4190e.

## Method

As before: 2- and 4-core VMs, chrony, default transmit queues, MTU 60,000. Three things were new.

- **The real time of a fault from outside.** Each victim sent the first host a datagram every 5 ms. Faults fell within 0.2 s of their declared times, unless stated.
- **Growth on the same machines.** One set of 60 gateway VMs ran 20 fleets of a million at once, then 5 of 4 million, then one of 20.
- **The first host ran nothing else,** and collected and audited the records.

| For each million bundled devices | VMs, cores |
|---|---|
| 3 gateways, one in each site | 3 of 4 |
| 2 relays | 2 of 2 |
| Simulators | 4 of 4 (3 at first) |
| 2 aggregators, 2 controllers and 3 coordinators, for a fleet of any size | 3 of 2 or 4 |

**Larger VMs carry no more packets.** The tunnel is one thread. One sender of 100-byte datagrams reached 348,000 a second on 2 cores, 384,000 on 4 and 354,000
on 8, and 61,000 on one core. So 2 cores carry the most for each core, and the number of VMs sets a drill's size. Sending took 2.1 to 3.3 µs, and receiving 0.8.
My receivers on the larger VMs printed nothing, so the rates delivered there are not known.

## Direct devices lose their gateway

Two failure domains. The one that dies has several gateways on each VM, so it owns 85% of the feeders, and the other holds their copies. All are killed at 8 s,
and an edge follows 50 ms later, then one every second. The placement, read through the API, says how many devices lost their owner.

| Commit | Devices; losing theirs | VMs: survivors, dying, relays, simulators | Loop p99: median, worst edge | All acked again | Readings a CPU-second |
|---|---|---|---|---|---|
| 07ce015 | 73,200; 61,117 | 6, 4, 12, 20 | 70.5, 80.3 ms | 2.8 s | 122,000 |
| 07ce015 | 73,200; 61,284 | 6, 4, and 30 that are both | 74.2, 89.7 ms | 3.1 s | 106,000 |
| 07ce015 | 360,000; 305,690 | 30, 24, 72, 124 | 65.9, 78.3 ms | 3.2 s | 128,000 |
| de4190e | 360,000; 305,690 | 30, 24, 72, 110 | 71.9, 76.0 ms | 3.3 s | 117,000 |

All pass, in one site. The large runs drained in 4.1 and 4.3 s. I had hoped that a relay, which sends, and a simulator, which receives, could share a VM for free.
They share the tunnel's one thread, and were slower.

**Open: earlier windows stay `stale` after such a death.** In both large runs the current windows were fresh again within seconds, but 25 s after the fault
some earlier ones were not. The drill then restarted the dead gateways before it read back, so these two runs don't show that the survivors alone had two copies.
The small runs did not need that. The likely cause, from reading `aggregator/src/feeds.rs`: nine maps were made in 120 ms, and an aggregator that skips one
waits for all gateways but one. That is cautious and not wrong, and was not proved.

## Growth

| Commit | Fleets | Regions | ns a reading | Busiest gateway, cores | Loop p99: median, worst edge | Verdict |
|---|---|---|---|---|---|---|
| 07ce015, 3 simulators a million | 4 of 1 million | 3 | 259 to 305 | 0.38 to 0.46 | 62 to 64, 69.1 ms | Three pass, one **void**. Ack p99 1.3 to 11 s |
| The same VMs | 4 million | 12 | 256 | 0.44 | 65.6, 67.5 ms | Passes. Ack p99 4.9 s |
| 07ce015, other VMs | 5 of 1 million | 3 | 219 to 245 | 0.28 to 0.43 | 60 to 62, 74.3 ms | Pass |
| | 4 million | 12 | 224 | 0.40 | 65.1, 85.3 ms | Passes |
| | 20 million | 60 | 229 | 0.49 | 78.3, 100.7 ms | **Late** on one edge of 12 |
| de4190e | 20 of 1 million | 3 | 231 to 305, mean 268 | 0.28 to 0.52 | 63.0, 89.9 ms | Pass |
| | 5 of 4 million | 12 | 244 to 265, mean 253 | 0.45 to 0.48 | 67.8, 84.5 ms | Pass |
| | 20 million | 12 | 245 | 0.54 | 71.7, 75.2 ms | Passes |

In the second set, 15 more small fleets and 4 of 4 million never finished: my script started idle hosts early, and they met its time limit.

CPU a reading is within 10%. The busiest of the same 60 machines is within 13%. Identical fleets of a million have busiest gateways from 0.28 to 0.52 cores,
so the earlier rise of that figure was mostly the slowest of more VMs. Compared fleet by fleet it still rises 38%, and the mean gateway 4%.

### What grows in a controller

With regions in proportion, a controller took 0.03, 0.07 and 0.28 cores, and the first copy of a command came 19, 20 and 30 ms after a step.
A fleet of 900,000 with 40 relays has the same panels, and was cheaper to study (07ce015):

| Regions, controllers | Cores of a controller | Step to first copy: nearest, farthest simulator | Loop p99: median, worst edge |
|---|---|---|---|
| 60, 2 | 0.24 | 22.5, 35.8 ms | 69.7, 75.8 ms |
| 60, 6 | 0.22 | 21.5, 33.1 ms | 68.8, 74.8 ms |
| 12, 2 | 0.10 | 19.8, 25.2 ms | 63.5, 66.6 ms |

I expected six controllers to share the work. But each takes in every region's votes, to be a warm standby, and its one thread was up to 80% busy during a step.
The profile is flat: taking votes is the largest part, at under a third. Skipping alarms for regions that it doesn't hold would save perhaps a sixth, and was not built.
The cure is to send a region's digests to only two or three controllers. The job has 12 regions, so the last run kept 12 at 20 million.

Coordinators went from 0.015 to 0.048 cores and from 35 to 63 MB. Aggregators went from 0.018 to 0.106.

`audit/check` ran out of memory on the first record of 20 million, with eight workers of up to 11 GB in 32 GB. On de4190e it finished with `--jobs 2`.

## Retries keep a full link full

In the first growth runs, healthy fleets had an ack p99 of up to 11 s. Some simulators' tunnels carried only a tenth or a fifth more than their 69 MB/s.
Once one fell behind, its devices offered 2.3 times the usual datagrams, and stayed behind until sampling ended or a gateway was blamed and its feeders moved.
Credits follow the gateway's CPU, and it was idle.

On one machine, with each gateway's link limited by `tc`, 60,000 devices went offline for 3 s. I suspected the repeats of the oldest gap, and switched them off. One run each:

| Link over need, queue | Drain, s: as built | Without those repeats | The link would allow |
|---|---|---|---|
| 1.35, 1 MB | 20.1 | 18.1 | 8.6 |
| 1.35, 4 MB | 22.8 | 11.6 | 8.6 |
| 1.8, 1 MB | 7.9 | 18.9 | 3.8 |

They are most of the wasted bytes, but without them the last readings wait longer, so the switch was not committed. **This is open.** A device needs a
limit that falls with its own losses. The later runs gave each simulator 250,000 devices at most, and `docs/scale.md` asks for the room.

## A gateway's machine is destroyed

Four million devices in three sites, on 12 gateways, 8 relays and three of each central role, with 44 edges.

| Commit | Simulators | Loop p99: median, worst edge | Cores in use | All acked again | Drain |
|---|---|---|---|---|---|
| 07ce015 | 12 | 64.7, 71.3 ms | 5.2 | 41 s, on the full links above | 51 s |
| de4190e | 18 | 67.1, 71.1 ms | 5.7 | 4.4 s | 5.5 s |

Both pass. The first machine went 0.5 s after its declared time. In the second, the median edge divides as follows. The record has no times inside the servers, so the
first two rows come from other runs.

| Part | ms |
|---|---|
| Enough votes, and the servers' work, as in one site with 200,000 devices | 12 |
| Four trips, of which two in three cross sites, as with 400,000 devices in three sites | 8 |
| More regions and relays, and busier tunnels | 6 |
| The concentrator, and the slowest home links | 41 |

No part that is ours stood out, so nothing was changed.

## A flood, and a power cut

400,000 devices flood tenfold from 6 to 26 s, in three sites, with two 2-core relays. They offer 24 million frames a second, about 7 Gbit/s, to three links of 1.
On de4190e the survivors' links carried 890 to 1,000 Mbit/s throughout.

| Commit | Power lost, declared at 14 s | Loop p99: median, worst of 46 edges | Drain | Times within |
|---|---|---|---|---|
| 07ce015 | 13.97 s | 60.2, 75.8 ms | 6.4 s | 6.0 ms |
| de4190e | 14.04 s | 60.1, 67.7 ms | 5.2 s | 6.9 ms |

Both pass. The same relays took 112 ms before the panel.

## Power cuts, a partition, replaced machines

200,000 devices for 205 s in one site. Four machines have a gateway, and three have one of each other role. One of each kind loses power, one of each is cut off, and one of each is replaced.

| Commit | Simulators | Loop p99: median, worst edge | Takeover, from the declared time | Verdict |
|---|---|---|---|---|
| 4a21c64, without LTO | 2 of 2 cores | 52.9, 105.3 ms | 531 ms; the faults came 0.11 to 0.15 s late | **Late** on one edge. Safe and live |
| The same | 4 of 4 | 51.7, 79.8 ms | 399 ms; they came up to 0.12 s early | Passes |
| de4190e | 4 of 4 | 51.3, 77.0 ms | 350 ms, and 397 to 419 from the real times | Passes, and the audit too |

The late edge came 1.4 s after a relay was cut off. A simulator then lagged by 13 to 58 ms under the greetings, which the whole run's lag of 3.5 ms hides. I changed only
the simulators' machines. The replaced gateway went 2.3 to 2.7 s after its declared time.

**Part of it is ours, and open.** With one relay of three gone, some regions take 20 to 45 ms to see a step, and not 12, for about 7 s. A third of the panel's votes is
missing, and the estimator allows for a dead relay only when exactly one is still heard. Three sites would add about 10 ms to those 80.

## Soak

`drills/soak.toml` in one site, with four simulators. Cells are the highest of any gateway in the two minutes around that time.

| Minute | 2 | 6 | 10 | 12 | 14 | 18 | 22 | 26 | 30 |
|---|---|---|---|---|---|---|---|---|---|
| 4a21c64, without LTO: memory, MB | 311 | 537 | 641 | 717 | 699 | 734 | 715 | 721 | 723 |
| Data, GB | 1.4 | 3.9 | 5.5 | 7.1 | 7.4 | 8.4 | 7.6 | 8.5 | 7.7 |
| de4190e: memory, MB | 277 | 511 | 604 | 679 | 679 | 690 | 697 | 703 | 707 |
| Data, GB | 1.4 | 3.8 | 5.5 | 7.1 | 7.3 | 8.0 | 7.2 | 8.0 | 7.2 |

**4a21c64 passes**, and is live: edges from 56.5 to 60.9 ms, takeover 408 ms, ack p99 1.5 s, 3.03 million readings a CPU-second. I gave its machines up
before `audit/check` had finished.

**de4190e has no verdict.** It played to the end and drained. About a minute into reading storage back, one gateway left one page unanswered for 10 s, after serving
over 100 MB/s. The drill doesn't ask again, so it gave up and deleted the data, and the first host had not yet written its `run.json`. Why the page
was lost is not known. **This is open:** the read-back should retry a page, and the first host should save its record before it.

A script of mine, which is not the judge, read the parts that were left. All 9.0 billion readings were acked, no owed device reverted, and no server crashed. Edges took 55.0
to 61.9 ms from the step, the first ten 56.3 on average and the last ten 58.2. The median ack took 275 to 304 ms in each five minutes. For the three simulators that did read back,
all 1.46 million feeder-windows from 1,150 s on matched what was acked, with no reading on one gateway only.
