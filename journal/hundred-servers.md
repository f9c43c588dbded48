# What a hundred servers cost before they serve anyone

## The problem

With 99 servers, 12,000 feeders and a million devices on one machine, 0.4 took 14 cores and never became steady.

## Where the time went

Milliseconds of CPU a second for each node, with one or two devices a feeder, on 12 threads of a crowded machine. These are single runs, which differ by a tenth or more. The drill asks each aggregator
about the whole fleet several times a second, and its delay between sites is 3 to 15 ms of each figure.

| | b798bb20, 66 gateways | d09d94f4, 15 | 33 | 66 |
|---|---|---|---|---|
| Gateway | 65 | 39 | 38 | 41 |
| Aggregator | 254 | 70 | 139 | 177 |
| Of that, the API's thread | 102 | 12 | 18 | 35 |
| Coordinator | 92 | 51 | 70 | 105 |

The gateways' gain is mostly that of [fewer wake-ups](gateway-cost.md). [Resting streams](region-streams.md) and fixed partners together took them only to 60 to 63, which is within the noise.

| Change | Share of an aggregator before | After |
|---|---|---|
| `status` went through all feeders and all reports once for each region | 7.3% | Under 0.5% |
| Each window looked up every feeder's roll, and judged it by itself | 11.8%, with the adding up | 2.9% |
| Each view copied a list of doubts for every feeder | 2.2% | Under 0.5% |
| Whether a feeder has two copies took two lookups and a search | 2.3% | Under 0.5% |
| One silent feeder had all gateways send its region's power twice, for as long as it was silent | 2.2%, without the decoding | Under 0.5% |
| Whether a feeder lacks readings looked at every gateway and every file | 9% in d09d94f4 | Not measured |

A week of minutes for a region of 500 feeders took 0.71 to 0.80 s through the API, of which serde took half. Cells are now read by a loop of their own, and it takes 0.38 to 0.45 s.

## The miss

Aggregators and coordinators were to take 25 ns a reading together with 2 million devices. They take 31.6 and 15.1 (5d2eead7, one run), against 35 and 14 before. The changes above
pay with many regions and gateways, and little at that size. With 15 gateways the API's thread went from 25 to 13 ms, of 79.

What is left is flat, and goes with wake-ups, which cost about 80 µs each on these VMs with their cold caches. A coordinator has 470 a second and an aggregator 310, and no function but the scheduler has over 4%.

| Weighed | Why not |
|---|---|
| Answer a heartbeat's echo at the next wake-up, and subtract the wait | About 100 of a coordinator's wake-ups, so 3 ns at most. It changes how every node gets its time |
| Let reports gather in a coordinator's streams | About 2 ns. Orders and large entries of the log come the same way, and would wait too |
| Fewer requests for leases | Their pace sets the takeover |
| An aggregator gathers for 50 ms in place of 32 | Feeder loads pass through it, so limits would act later |
| No huge pages in the allocator | Tried. Each process has 45 MB less, and takes 11 to 18% more time |
| An allocator that never gives memory back | Tried, with no gain |

## What still grows with two counts

- Each aggregator gets every node's report, since each answers `status` for all. A `status` also asks each gateway for its stamp.
- A gateway that starts tells every other one, and every gateway makes an offer to a moved feeder's owner, mostly an empty one. Coordinators take those offers as proof that nothing is left, so they can't simply go.
  It is 130 handshakes for one gateway. When all 66 started on 12 crowded threads, the 4,290 came with timeouts, and gateways counted as down for some seconds.
- Each gateway's report lists those offers, one for each gateway.

## The prediction for 20 million

On 32 idle vCPUs (5d2eead7, one run each), the table below has the three sizes. With 66 gateways and a million devices, the calm drill became steady, was safe and acked every reading.
But it was void: the simulator took 13 cores beside the servers' 13.5, and ran 662 ms late. `national.toml` itself, with a million devices, never became steady, with the simulator 68 ms late.
So **nothing here shows the loop or a site's loss with 99 servers,** and the servers' total is no lower than that of 0.4. No run went past the horizon.

A gateway takes 247 ms for 143,000 devices in `fleet.toml`, and 77 for 15,000 on as many feeders. The line through those gives 460 ms for 303,000. The other roles go with feeders and regions,
which were at full size, and relays with hellos too. That makes about 39 cores, or 390 ns a reading, of which the gateways have 30.

The question for separate machines is whether the loop holds through the loss of a site when no node waits for a core.

## From 33 to 99 servers

One machine of 32 EPYC vCPUs runs all servers and the simulator, with 83 devices on each feeder and three sites. Each size ran once for 15 s, on 5d2eead7, as `drills/national.toml` without its faults and hot feeders.
A cell has the mean cores in use by a node, and the most memory.

| Gateways, feeders, regions | 15, 2,400, 12 | 33, 6,000, 12 | 66, 12,000, 24 | **Predicted** for 20 million devices on those 66 |
|---|---|---|---|---|
| Gateway | 0.08, 80 MB | 0.08, 88 MB | 0.09, 148 MB | 0.46, 0.7 GB |
| Relay (9, 9, 18) | 0.10, 84 MB | 0.13, 103 MB | 0.19, 112 MB | 0.25, 0.7 GB |
| Controller (3, 3, 6) | 0.22, 61 MB | 0.30, 67 MB | 0.38, 79 MB | 0.38, 0.1 GB |
| Aggregator (3, 3, 6) | 0.10, 283 MB | 0.11, 272 MB | 0.22, 469 MB | 0.22, 0.8 GB |
| Coordinator (3) | 0.06, 90 MB | 0.07, 118 MB | 0.15, 171 MB | 0.15, and 2 GB while enrolling |
| Verdict, loop p99 | Passes, 66.6 ms | Passes, 71.1 ms | Safe, but **void**: the machine is full | |

The prediction is a model: 39 cores, or 390 ns a reading, without sealing. After a site's loss, gateways, relays and controllers need half as much again.
The loop and a site's loss have not been shown with 99 servers.

With 99 servers and one device a feeder on 12 crowded threads, `status` takes 0.12 s, `/metrics` 0.18 s, the placement 0.15 s, and an enrolment of 2,000 devices 0.65 s.
A week of minutes for a region of 500 feeders takes 0.4 s, in a cluster of 15 servers.
