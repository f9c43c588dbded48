# rehearsed-restore-stops-real-fleet

**Not a bug that can be fixed.** **Found by** a review of the coordinators, by reading.

**Would show:** a restore is rehearsed beside the real cluster. If it may write to the archive, its manifest outranks the real one's. The real cluster then writes none, so no file leaves its gateways, and it stops the fleet at its next full restart.
If it reaches the real coordinators, it tells them that they have been replaced.

**Why no fix exists:** a real restore has the same keys, backup and configs, and must do just that to [a majority that outlives it](../../docs/internals/coordinators.md#histories). A rebuild can be rehearsed, since it founds a cluster with records of its own.

**Way out:** [backup.md](../../docs/operate/backup.md#rehearse-a-restore) says how to rehearse.
