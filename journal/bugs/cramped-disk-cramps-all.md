# cramped-disk-cramps-all

**Open. Found by** `site-real-day` on [separate machines](../real-day-on-machines.md#why-each-failed), seed 55588, once. It has no test, and no fix was tried.

**Showed:** one of 14 gateways ran short of room, and within 63 s twelve more had. Two minutes later three gateways owned all feeders, and over 2,000 feeders had one copy.
Each disk held 10 GB of logs, and had about 13 GB free, of which 12.6 were the gateway's reserve. The backlog drained.

**Cause, from the logs:** a cramped gateway's feeders move, and their heirs refill a whole horizon on disks that are as full. The move frees nothing in time, since old logs stay until they are sealed.

**To try:** give a feeder only to a gateway that has room for the feeder's horizon, and otherwise leave the feeder where it is.
