# brought-file-counts-nowhere

**Found by** a tester of the fix of [stop-before-mount-hides-readings](stop-before-mount-hides-readings.md). The move to a late disk had it before.

**Showed:** both gateways sealed a period while they ran without their disks. They moved to those while the coordinators were down, and an earlier backup was then restored.
The windows of that time became `final` with 0 of 104 acked readings. None was `stale`, and no loss was named. Pages had the readings as `late`.

**Promise:** a window that is not `stale` counts every acked reading.

**Likely cause:** `Takeover` brings the sealed file, but the disk's log has not been trimmed for its period. A survey offers only files of trimmed time (`id.until <= trimmed` in `gateway/src/disk/sealed/worker.rs`).
So the restored coordinators seal that period from the log alone, and the file is found too late.

**Test:** the case `brought-file-counts-nowhere`.
