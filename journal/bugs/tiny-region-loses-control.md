# tiny-region-loses-control

**Open.** The manual listed it as a limit.

**Shows:** a region has 20 running meters, and one of the cluster's two relays dies, through which 18 of them vote. Some devices did not answer a step in the 15 s that followed.

**Cause,** by reading: the quorum [shrinks with the relay's share](small-region-reverts.md), but only to a quarter, and a device votes through one relay alone.

**Didn't show it:** regions of 4 to 24 meters that were split evenly, and one of 20 that kept four. Those went on answering a steady low frequency.

**Test:** the case `tiny-region-loses-control`.
