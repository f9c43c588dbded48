# restore-drops-new-feeder

**Found by** a review of storage and a trial of the operator's tools, in 0.3.0.

**Showed:** a feeder was enrolled after the backup. After a restore 15 minutes later, 0 of its 50 acked readings were on any gateway, and no loss was named.

**Cause:** an attempt at sealing made files for the feeders of the map. Every source then trimmed its log of all feeders.

**Fix:** the leader first names the time that it is about to seal, and each gateway's survey lists the feeders that its log has of it. The attempt
covers those too, on the gateways that have them. Only a gateway that has answered is a source, and only a source trims. Any other seals a supplement, which
already went by the log's feeders.

**Test:** `a_feeder_that_a_log_has_and_the_map_lacks_is_sealed_too` in `coordinator/tests/machine/sealing.rs`. It uses the new message, so only the case was seen to fail before.
The case is right.

**Cost:** one more round between leader and gateways for each period, and a pass over the period's indexes of the log.
