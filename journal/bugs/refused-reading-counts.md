# refused-reading-counts

**Found by** a reader of the manual, which listed it as a limit.

**Shows:** an owner saves a reading on its own disk, and dies before the ack. The next owner has a twin's reading for that slot, and refuses it. Once the first is back, the reading counts: one of three refused ones did.

**Cause:** a refusal is given without asking the former owner, and is not recorded. A returning log is merged whole, since any of it may have been acked.

**Fix:** the owner keeps both. It notes each former owner from the maps, until that one has handed over (`gateway/src/replication/formers.rs`). A second reading for a slot of such a one's time is saved and acked.
That is what the window would hold once the former owner is back. After a restart, any gateway that is down in the first map counts as a former owner of every feeder.

**Weighed:** giving no verdict until then, which was [twin-waits-for-absent-holder](twin-waits-for-absent-holder.md). And recording refusals, so that a returning log drops them. But a pair that was cut off may have acked that very reading.

**What failed:** counting every former owner. After a swap the former owner is the copy, and offers nothing, so drains made conflicts. And leaving the ack to the device's next retry kept twins' readings unacked for over 6 s in the simulation.

**Cost:** after a failover, two devices with one id can both count for 10 s more, and for any backlog. `conflicts` says so. A seat gets one such reading in a window, so a stolen key gains no more than before.

**Left:** [aged-out-reading-counts](aged-out-reading-counts.md).

**Tests:** the cases `refused-reading-counts` and `refused-reading-counts-after-restart`.
