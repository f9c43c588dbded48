# restart-taken-for-restore

**Open.** The manual listed it as a limit.

**Shows:** the coordinators are stopped 4 s apart, and the first two start 20 s before the last. The cluster says that it was restored, and no device follows until `resume`.

**Cause:** a bare majority with a disk that stopped early [may be a snapshot](stale-nodes-vouch.md), so it starts stopped after 10 s. The third log shows that nothing was lost, but [lifts nothing](../stops.md).

**Test:** the case `restart-taken-for-restore`.
