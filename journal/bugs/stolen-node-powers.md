# stolen-node-powers

**Found by** a review of the guards and a review of the deployment, in 0.3.0.

**Showed:** by reading: every gateway held an archive key that could delete. When coordinators restarted, any node could set cluster time,
one gateway could raise its floor without bound, and any node could keep them from electing. Any node could mute an alert.

**Fix:** gateways can have an archive key of their own, which needs no list or delete. A gateway's or aggregator's time counts only if a
second source bears it out, or nothing else can have the time, and one gateway raises the floor by 10 minutes at most
(`timekeeper/survivors.rs`). Metrics drop reported names that the aggregator uses. The threat model names what remains.

**Tests:** three in `survivors.rs`, `a_node_cannot_report_under_a_name_of_the_aggregator` and
`gateways_can_have_an_archive_key_of_their_own`. They were not run against the old code, and no forged message was sent to a cluster.

**Cost:** if one gateway or aggregator alone outlives a blackout of servers and devices, and the wall clocks were set ahead in it, the time
now follows the wall clocks.

**Left:** the gateways' key is optional, and can still overwrite, which only the store's versioning undoes. One node can still keep a bare
majority of restarted coordinators waiting, by showing a newer map. Demanding two witnesses was dropped, since one honest witness may be the
only sign of a log that has lost a stop.
