# recount-drops-undone-feeder

**Found by** a tester of the fix of [undone-enrolment-ends-final](undone-enrolment-ends-final.md), which caused it. Before, these windows stayed `stale`.

**Showed:** a feeder was made after the backup. The restore found both aggregators' disks lost too. Once the enrolment was repeated and the fleet resumed, the undone time's windows were `final` and not `stale`, with none of that feeder's readings: 96 where they had counted 120.

**Promise:** a `final` window never changes, and counts every acked reading.

**Cause:** the aggregators count that time while the roster lacks the feeder, and don't count it again once the feeder is back. The recount then lifts the mark. If their disks are emptied once more, the windows are right.

**Fix:** no headcounts are brought back if the backup lacked one of the changed feeders, or had never had a device on it. Those windows stay `stale`, as before.

**Wrong guess:** that a feeder which is made again in the same region is as good as one that never went.

**Test:** the case `recount-drops-undone-feeder`, which failed in 4 of 4 runs without the fix.
