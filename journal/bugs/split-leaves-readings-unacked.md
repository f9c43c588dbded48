# split-leaves-readings-unacked

**Open, and not reproduced. Found by** [a run on separate machines](../twenty-million.md#every-run).

**Showed:** after a site had been cut off from the other servers of 4 million devices, five readings were never acked.

**Not tried again,** since it has shown only at that size. It has no test. The cause may be that of [heatwave-fails-now-and-then](heatwave-fails-now-and-then.md).

That cause has since been traced, and needs an interval under 200 ms. A reading of the retries, summaries and disputes found none for 200 ms.
