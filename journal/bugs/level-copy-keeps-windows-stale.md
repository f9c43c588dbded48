# level-copy-keeps-windows-stale

**Found by** a run of fresh seeds.

**Showed:** in seed 5062, a cluster with a past had both gateways' disks fail and return. Ten seconds later a feeder's windows from before the aggregators' start were still `stale`, with every reading counted. That would have lasted until their sealing.

**Cause:** the aggregator waited for the owner to take an offer from every log that no tenure names. Its own copy had made none.

**Fix:** a copy with which the owner agrees needs none (`has_yet_to_gather` in `aggregator/src/copies.rs`).

**Test:** the seed is kept, and failed before.
