# restart-taken-for-restore

The manual listed it as a limit.

**Shows:** the coordinators are stopped 4 s apart, and the first two start 20 s before the last. The cluster says that it was restored, and no device follows until `resume`.

**Cause:** a bare majority with a disk that stopped early [may be a snapshot](stale-nodes-vouch.md), so it starts stopped after 10 s. The third log shows that nothing was lost, but [lifts nothing](../stops.md).

**Fix:** the other nodes can watch in a coordinator's place. Each tells a starting coordinator since when it has run without a pause. If most have since that coordinator's last majority, they would show any later map, and the start is armed.

**What is left** is as before: two coordinators confirm an order cut off from most nodes, one is lost, and the other's disk goes back without a trace.

**Wrong guess:** that holding a map shows a node to have run throughout. In `stale-nodes-vouch` they hold one, and were paused.

**Weighed:** lifting the stop when the third log comes. The fleet would still be off until then, and for good if that site is lost.

**Test:** the case `restart-taken-for-restore`.
