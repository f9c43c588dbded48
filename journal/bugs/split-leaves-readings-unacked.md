# split-leaves-readings-unacked

**Open, and not reproduced. Found by** [a run on separate machines](../twenty-million.md#every-run).

**Showed:** after a site had been cut off from the other servers of 4 million devices, five readings were never acked.

**Not tried again,** since it has shown only at that size. The cause may be that of [heatwave-fails-now-and-then](heatwave-fails-now-and-then.md).

That cause has since been traced, and needs an interval under 200 ms. A reading of the retries, summaries and disputes found none for 200 ms.

[Another cause](retries-go-in-circles.md) works at 200 ms, and is fixed. It needs acks that are many seconds late after the sampling has ended. That run's ack p99 was 29 s, but nothing more ties the two together.

**Test:** the case `site-split` plays that drill on 30 cores, and allows one reading in a million. It runs only by name, and has not been played.

With [a lane for backlogs](../backlog-lane.md), the drill passed once with 1 million devices.

[One later run](../four-million-in-three-sites.md#every-run) with 4 million left none of 1.2 billion readings unacked. Its ack p99 was 5.7 s, so it didn't have the first run's very late acks.
