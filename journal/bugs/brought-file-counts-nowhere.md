# brought-file-counts-nowhere

**Fixed.** **Found by** a tester of the fix of [stop-before-mount-hides-readings](stop-before-mount-hides-readings.md). The move to a late disk had it before.

**Showed:** both gateways sealed a period while they ran without their disks. They moved to those while the coordinators were down, and an earlier backup was then restored.
The windows of that time became `final` with 0 of 104 acked readings. None was `stale`, and no loss was named. Pages had the readings as `late`.

**Promise:** a window that is not `stale` counts every acked reading.

**Likely cause:** `Takeover` brings the sealed file, but the disk's log has not been trimmed for its period. A survey offers only files of trimmed time (`id.until <= trimmed` in `gateway/src/disk/sealed/worker.rs`).
So the restored coordinators seal that period from the log alone, and the file is found too late.

**Fix:** [a gateway on the wrong folder gets no map](../committed-folders.md), so it seals nothing there, and no file is brought any more. Three repairs had been weighed before:

| Option | Why not |
|---|---|
| Trim the disk's log as far as the other was | It may have readings from before the unmounting that no file has |
| Put the file's readings into the disk's log too | The restored cluster would seal them anew, and a later check would list the first file beside that one. Pages would have them twice. Every move would also grow the log by all that was sealed meanwhile |
| Note on the disk which files were accepted, and offer those as misfits | This is the one to try. Tidying, the survey and the catalogue's check all go by how far the log is trimmed, so each has to change |

**Test:** the case `brought-file-counts-nowhere`.
