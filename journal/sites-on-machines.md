# Losing a site, on separate machines

## The problem

With emulated sites and a quarter of the fleet, `site-lost` took 56 ms. On separate machines, 0.2 had taken 95 to 120. The goal there was 70 for every edge, and 57.5 in calm.
The final figures are at the end. **Both goals are missed, and one run of `site-storm` in two broke the 100 ms.**

## First the rig had to stop lying

| Layout | `site-lost`, worst edge | What it really measured |
|---|---|---|
| 800,000 devices in 6 regions; a site's relay, controller and coordinator on one 2-core VM | 797 ms | 75,000 votes a second through that VM's tunnel |
| The same in 3 regions | 156 | The same VM, with 8 to 12% of its time stolen |
| 2 million, 250,000 on each 4-core simulator | 156, void | The catch-up after the gateways' failover doubles the traffic, and the simulators fell 100 ms behind |
| 4 million, 174,000 on each, 4-core relays | 81.9 | The product, mostly. `site-storm` was still void: 124.5 |
| 4 million, 133,000 on each; the slowest relay's VM swapped with an aggregator's | 74.7, 75.5 | |

**A wrong guess.** In the second run all five calm returns to 50 Hz were 35 ms slower than all four steps away from it. I read the estimator and the device for an asymmetry, and there is none.
Both regions of one controller were always late together, and on better VMs the pattern was gone.

The simulators are now outside the three sites. The floor already has the devices' links, so a site's 6 ms on top would count the way twice. The runs of 0.2 had them inside, so calm figures don't compare.

## Where the time goes

The record has each command's first arrival at a simulator, which gives each region's decision. In calm the quickest regions' commands arrive 14 to 16 ms after the step: 8 of evidence, and four trips of at least 1 ms, some across sites.
The slowest take 25 to 35, and they set the p99. They are the regions of whichever relay has the slowest VM.

A relay says how far it has got, so nobody waits for one that is slow *after* it has read its socket. But a relay whose inbound way is slow reports on time, and its members' votes count as missing.

## Two designs, both removed

One run each, on the 174,000 layout:

| Design | Calm edges, ms | Their worst region | Worst edge after the loss | Million readings a CPU-second |
|---|---|---|---|---|
| **5,000 members, each vote through one relay** | 66.9, 62.0 | 77.1 | 81.9 | 2.16 |
| A vote that has jumped goes through both (5ec2540) | 61.7, 60.8 | 65.6 | 102.1 | 2.17 |
| 2,500 members (77edf02) | 63.8, 63.6 | 67.6 | 78.9 | 2.30 |

**Both relays.** It helps while both live. In the model, with one relay's way held up for 20 ms in every 37, the worst step among 2,500 meters fell from 24 ms to 17. But after a site's loss two thirds of the regions have one relay.
The copies can't count there, since the same members' calm votes don't come and liars would weigh double. So they only double the survivor's load, at the moment that matters.

**Half the members.** The typical command came 3 to 4 ms later, and the worst edge was no different within the noise. It saves 6% of the CPU, but slows the hard cases in `docs/internals/control.md`, which are nearer to 100 ms. The loop comes first.

Rejected on paper: bundling calm votes, since a concentrator has only one in 16 ms for each relay; and members that skip calm windows, which needs a second schedule in the estimator.

## The late edge of `site-storm`

It came at 14.0 s. At 13.2 s, 1,600 feeders had got new relays in one change of the map. In that second every relay's CPU rose by a third or more, to 64 to 72% of a core on the three slowest VMs.
Two regions' commands arrived after 71 and 78 ms, and then took 26 ms more to reach nine tenths of the simulators. The same rise shows in every run of `site-lost`, where there is room for it.

I did not find which part of the replacement costs so much. The candidates all run on the thread that reads votes: hellos of devices that have learnt of a new relay, look-ups of devices that the relay has not met,
and listing every region's listeners again. Next to try: move hellos off that thread, and replace relays a few feeders at a time.

## Also changed

- A controller keeps state only for the regions in whose line it is, and a region prefers relays that it already uses. With 60 regions and 45 relays, it has at most four on average.
- A region no longer returns to a home whose controller is over 10 ms further from the coordinators. That one lost the claim to the old holder, so the region paused for nothing (seeds 184, 2264, 2304).

## On one machine

Alternately with the baseline (f4adfca), `steady` took 50.4, 50.1 and 51.5 ms against 55.0, 55.2 and 53.6. The goal of 8 ms over the floor is met only there and in `pause`, and not in every run: the large drills are 10 to 16 over.
With emulated sites and a quarter of the fleet, 278acd8 took 55.9 to 56.2 ms in `site-lost`, 56.3 to 58.1 in `site-split` and 67.1 in `site-storm`.

# Figures of release 0.3

These were in `docs/scale.md` until [0.5 had run](twenty-million.md).

## On several machines

- **Machines.** 61 AMD EPYC VMs with 4 cores (one has 2), on busy shared hosts. Their speeds differ by up to a factor of two, and some stall for tens of milliseconds.
  Each gateway, relay and aggregator has its own, and each controller shares one with a coordinator. Thirty simulate the devices, which have scattered ids.
- **Network.** A tunnel that runs on the machines' own cores, with a round trip of 2 ms. The three sites are 6 ms apart (round trip), and the simulators are 2 ms from each.
  The links' floor of 42.5 ms leaves all of that out.
- **Clocks.** By chrony, the hosts' time 0 agrees within 0.5 ms. Without assuming equal ways there and back, the bound is 6.4 ms.
- **CPU** is that of the server processes, kernel time included, without the tunnel. The build is 06ab4b2.

## Losing a site

Four million devices, 20 million readings a second. Every run is safe and live, with every reading acked.

| Drill | Verdict | Loop p99 of the worst edge, ms | Worst region, ms | Worst feeder, on time | Takeover, ms | Ack p99, s |
|---|---|---|---|---|---|---|
| `site-calm` | Passes | 66.7 | 75.5 | 99.5% | No lease moves | 2.7 |
| `site-lost` | Passes twice | 74.7, 75.5 | 85.2, 88.4 | 99.4%, 95.9% | 223, 229 | 2.0, 1.7 |
| `site-split` | Passes twice | 79.8, 73.9 | 90.9, 81.1 | 77.9%, 99.3% | 244, 226 | 2.5, 1.9 |
| `site-storm` | Passes once, and **is late once** | 90.3, **123.3** | 101.2, 141.7 | 0%, 0% | 227, 226 | 9.8, 13.4 |

The late edge is one of 18. It comes 0.8 s after the lost relays are replaced, while the flood fills the simulators' tunnels. In `site-calm`, one gateway was overloaded for a moment and was relieved.

## Restoring a lost gateway

Fifteen gateways hold 51 GB of sealed readings twice, beside 100,000 live devices, and one is killed for good. The 14 others copy its 6.7 GB in 3.6 s, at 132 MB/s each.
Plain copies between the same machines, with fsync, reach 105 to 184 MB/s. The worst edge takes 63.4 ms, and acks 520 ms at p99.

Thirty days of 4 million devices are 88 TB, so each of 15 gateways holds 12 TB. At that rate the restore takes 1.8 hours, after `repair_after_s`.

## Sizing

For 4 million bundled devices in three sites, from `site-calm`. This is the size that was run, not the least that works.

| Role | Servers | Cores in use by each | ns a reading | Memory of each, after 30 s |
|---|---|---|---|---|
| Gateway | 15 | 0.30 to 0.52 | 307 | 0.2 GB |
| Relay | 9 | 0.15 to 0.23, and up to 0.7 after a site's loss | 87 | 0.15 GB |
| Controller | 3 | 0.22 | 33 | 40 MB |
| Coordinator | 3 | 0.08 to 0.15 | 16 | 0.2 GB |
| Aggregator | 3 | 0.08 to 0.12 | 15 | 0.12 GB |
