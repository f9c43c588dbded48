# tiny-region-loses-control

The manual listed it as a limit.

**Shows:** a region has 20 running meters, and one of the cluster's two relays dies, through which 18 of them vote. Some devices did not answer a step in the 15 s that followed.

**Cause,** by reading: the quorum [shrinks with the relay's share](small-region-reverts.md), but only to a quarter, and a device votes through one relay alone.

**Didn't show it:** regions of 4 to 24 meters that were split evenly, and one of 20 that kept four. Those went on answering a steady low frequency.

**Fix:** with under 32 running meters, commands have a quota of 255, until there are 64. Under that quota a device sends each vote to both relays.
So does one that has no command, while only its other relay answers. Lowering the quorum to the two meters that were left would have let one liar stop the region, and two steer it.

**Cost:** it needs new firmware, and that of 0.5.0 does as before. Such a region sends twice the votes, and so does a large one in a deep outage.

**Tests:** `crates/device/tests/rules/votes.rs`, one in `crates/controller/tests/quorum.rs`, and the case `tiny-region-loses-control`.
