# cold-start-crowds-first-gateways

**Open. Found by** the drill `real-day` on separate machines, with 4 million devices and the whole horizon in the logs (6e7c4b9c).

**Showed:** an old cluster whose servers all started together did not come up. Its 14 gateways needed 3.5 to 11.5 s to open 10 GB of logs.
The coordinators called them all down after 3 s, and 1.2 s later moved 1,439 owners and 1,621 copies of 2,400 feeders to the first four that were up.
After 170 s the cluster was still not ready, and two gateways had too little room on their 24 GB disks. A start after a power cut is the same sequence.

**Cause:** a gateway sends its first heartbeat only after `open_log` (`crates/gateway/src/driver.rs`), so until then it looks dead.
A node gets 3 s to appear after a coordinator's start (`START_UP` in `placement/watch/liveness.rs`), which suits only small logs.
A feeder with both gateways down then gets any two that are up, however few those are (`Holders::repaired`).
Later gateways return to find their feeders gone, and the first ones must fetch the readings of nearly all feeders.

That breaks two rules: the coordinators guess from a silence what the gateway knows, and the recovery costs more than the wait that it saves.

**Until it is fixed,** start the coordinators after the gateways have opened their logs.

**Options,** in the coordinators' simulated time, with 14 gateways that appear after 3.5 to 11.5 s, and 600 feeders:

| Option | Moves | The fullest gateway, against its share | What it costs |
|---|---|---|---|
| Today's code | 1,896 | 4.0 | |
| The coordinators start after 12 s | 0 | 1.0 | An operator's step |
| Unheard gateways keep their feeders while most are unheard ("Try keeping unheard gateways' feeders while most are unheard") | 1,272 | 2.4 | If most gateways never start, their feeders never move |
| Nodes get 15 s to appear, and stragglers as long ("Try giving nodes 15 s to appear after a coordinator's start") | 0 | 1.0 | A gateway that died in the power cut keeps its feeders for at least 15 s, not 1 to 3. Three tests of `recovery.rs` fail. Larger logs or slower disks outlast any such wait |

Both changes were reverted. The coordinators hear the same from a dead gateway as from one that opens its log, so any wait that they choose alone slows a real failover.

**The recommended design,** not built: the gateway says that it is opening its log.

- From its start, a gateway sends a new message at the pace of heartbeats, with its boot and the bytes read so far.
  A plain heartbeat won't do: that also claims a folder and a saved version of the map, and a gateway that sends heartbeats without reports counts as down after 3 s.
- While those bytes rise, the gateway keeps the feeders that have no running holder. A feeder whose other holder runs changes its owner as today, but gets no new copy.
  That feeder's acks need both gateways, and so wait for the log. Measure that wait against a new copy, above all for the restart of a single gateway.
- Silence, or bytes that stand still, count as today. So the failover after a death or with a hanging disk is no slower.
- Coordinators of 0.6.0 don't know the message, so the design needs a check of mixed clusters.

**Not traced:** why the real cluster was not ready after 170 s. The test's gateways copy a feeder in a second and have endless disks, so there placement recovers, though one gateway stays 17% over the mean.

**Tests:** `known_cold_start_crowds_first_gateways` in `crates/coordinator/tests/machine/cold_start.rs` is expected to fail.
The two beside it pass: nothing moves if the coordinators start last, and the feeders of gateways that never start still move.
