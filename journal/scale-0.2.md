# Figures of release 0.2 on separate machines

This was `docs/scale.md` until 0.3 had run on separate machines. It has the only runs of 20 million devices, of the soak and of direct access at scale.

Figures from [drills on several machines](../docs/reference/drills-on-hosts.md), at de4190e, and the sizes that follow from them.
[performance.md](../docs/performance.md) has those of one machine. Except for the soak, every drill here exits 0, and `audit/check` agrees.
[The journal](machines-at-full-size.md) has the layouts, and the runs that failed.

- **Machines.** AMD EPYC VMs with 2 or 4 cores, shared with other tenants. Their speeds differ by up to a factor of two. Each figure is one run unless stated.
- **Network.** A tunnel with a round trip of 1 to 2 ms. "Three sites" are 6 ms apart (round trip), and the simulators are spread over them too.
- **CPU** is that of the server processes, kernel time included, without the tunnel.
- **Clocks** were compared by [round trips](../docs/reference/drills-on-hosts.md#what-the-hosts-exchange). Times on two hosts may differ by up to 7.3 ms in three sites, and 3.7 ms in one.

## Sizing

For bundled access at five readings a second. These are the sizes that were run, not the least that work.

| Devices | Gateways | Relays | Aggregators | Controllers | Coordinators | Cores in use | Written a day, both copies |
|---|---|---|---|---|---|---|---|
| 1 million | 3 | 2 | 2 | 2 | 3 | 1.3 | 2.5 TB |
| 4 million | 12 | 8 | 2 | 2 | 3 | 5.1 | 10 TB |
| 20 million | 60 | 40 | 2 | 2 | 3 | 24.5 | 50 TB |

| Server | Cores in use | Memory | Network, in / out | Disk |
|---|---|---|---|---|
| Gateway, for 333,000 devices | 0.35 | 1 GB | 70 / 33 MB/s | 35 GB an hour |
| Relay, for 500,000 devices | 0.1 | 0.1 GB | 3 / 7 MB/s | None |
| Aggregator, for each million | Under 0.02 | 0.25 GB | Under 1 MB/s | 80 MB an hour |
| Controller | 0.03 to 0.15 | 35 MB | Up to 11 / 2 MB/s | None |
| Coordinator | Up to 0.05 | 65 MB | Under 1 MB/s | A few MB |

- Disk is extrapolated from 2.9 bytes a reading, and memory from the soak. Give gateways' disks half as much again, for uneven shares and moves.
- Put the gateways in three sites, and relays and controllers on links that carry no readings.
- **Give the devices' way to a gateway twice its usual traffic.** Retries slow down for a busy gateway, but not for a full link. With a third to spare, an
  outage of 3 s took over 20 s to drain, and with four fifths 8 s. Nothing is lost meanwhile.
- A relay hears its share of each region's [sentinels](../docs/internals/control.md#votes), up to 37,500 datagrams a second for a region. Three regions on two relays is the most that the table above has.
- Every controller hears every region, so more controllers don't share the work. At 20 million devices, 12 regions are on time. With 60, one edge of 12 took 100.7 ms (at 07ce015).

## Growth

Twenty seconds without a fault, in three sites. The same 60 gateway machines ran twenty fleets of a million side by side, then five of 4 million, then one of 20.
Gateways, relays and feeders grow with the fleet. The central servers don't, since each is a replica.

| Devices | 1 million | 4 million | 20 million |
|---|---|---|---|
| Regions | 3 | 12 | 12 |
| Acked a second | 5 million | 20 million | 100 million |
| Server CPU a reading, ns | 268 | 253 | 245 |
| Of that, gateways / relays / the rest | 202 / 38 / 28 | 204 / 37 / 13 | 211 / 27 / 7 |
| Cores of the mean gateway | 0.34 | 0.34 | 0.35 |
| Cores of the busiest of the 60 | 0.52 | 0.48 | 0.54 |
| Cores of a controller / aggregator / coordinator | 0.03 / 0.02 / 0.02 | 0.07 / 0.03 / 0.02 | 0.15 / 0.11 / 0.05 |
| Loop p99, ms: median and worst edge | 63.0, 89.9 | 67.8, 84.5 | 71.7, 75.2 |
| Ack p99, ms, in the worst fleet | 831 | 528 | 516 |

The busiest process is always a gateway. Gateways get equal loads, so it is the one on the slowest machine. A larger fleet is likelier to have a slow one:
each fleet's own busiest averages 0.39, 0.47 and 0.54 cores.

Controllers grow with the regions, and with the gateways and relays that send them digests. Coordinators grow with members and feeders, and aggregators with feeders.

The links' floor is 42.5 ms, and leaves out the four trips between machines. In three sites the loop is more than 15 ms above it.

## Faults

| Drill | Devices, sites | Loop p99, ms: median and worst edge | Also |
|---|---|---|---|
| A gateway's machine is destroyed | 4 million, three | 67.1, 71.1 | 29 servers on 23 machines use 5.7 of their 76 cores. Every device is acked again within 4.4 s |
| A tenfold flood fills the gateways' 1 Gbit links for 20 s. After 8 s one of the three loses power | 400,000, three | 60.1, 67.7 | Ack p99 is 14 s. The backlog drains 5.2 s after the gateway is due back |
| Two power cuts, a partition, two machines replaced | 200,000, one | 51.3, 77.0 | Takeovers in 397 to 419 ms from the real faults. The slow edges follow the loss of one relay of three |
| 168 of 198 gateways die at once | 360,000 direct, one | 71.9, 76.0 | 305,690 devices lose theirs. All are acked again within 3.4 s |

After that last fault, some earlier windows stayed `stale` until the drill restarted the dead gateways.

## Soak

`drills/soak.toml`: a million devices for 30 minutes, in one site, with a fault about every minute and retention after 13. These figures are from **4a21c64**,
where it passes. On de4190e the drill failed while reading storage back, and so has no verdict. `audit/check` has read neither.

All 9.0 billion readings were acked. The 20 edges took 56.5 to 60.9 ms, and the longest takeover 408 ms. The median ack took 278 to 299 ms in each five minutes.

| Highest in any such server, around minute | 2 | 6 | 10 | 14 | 18 | 22 | 26 | 30 |
|---|---|---|---|---|---|---|---|---|
| Gateway memory, MB | 311 | 537 | 641 | 699 | 734 | 715 | 721 | 723 |
| Gateway data, GB | 1.4 | 3.9 | 5.5 | 7.4 | 8.4 | 7.6 | 8.5 | 7.7 |
| Aggregator memory, MB. It peaks at a restart | 70 | 116 | 240 | 144 | 238 | 138 | 138 | 144 |

## Direct access

The direct drill above had a relay for each 5,000 devices, and a surviving gateway for each 12,000. It did **117,000 readings a server
CPU-second**, where bundled fleets do 3.7 to 4.1 million. Four fifths of that time is the kernel's.

| Role | µs a reading | µs a datagram: in the kernel, and outside it | A bare `sendmmsg` and `recvmmsg` loop, same mix |
|---|---|---|---|
| Gateway | 3.5 | 1.5, 0.4 | 1.4 |
| Relay | 4.6 | 3.5, 0.4 | 2.6 |

The bare loop took about 2.8 µs to send a datagram and 0.8 to receive one, on other VMs of the same kind.

## Queries

With 4 million devices reporting, from another machine, over TLS. These are from b9eb3e0, on slower VMs.

| Query | Takes |
|---|---|
| `/v1/regions`, 12 of them | 3.0 ms at the median, and at most 3.9 |
| `/v1/feeders`, 2,400 of them | 7.5 ms, and at most 15.5 |
| A live event of all feeders, from its window's end | 571 ms, and at most 624 |
| An export of 100 million readings to Parquet | 4.9 s |
