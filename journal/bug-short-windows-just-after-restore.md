# short-windows-just-after-restore

**Found by** the outside check, in 1 of 4 runs of its plan `missed-restores`.

**Showed:** for about a second after a restore, a feeder that had moved since the backup had windows with 0 of 10 readings, and not `stale`.

**Cause:** gateways that the restored map doesn't name had saved them. The restored owner and copy agreed before they had gathered those logs.

**Fix:** that of [restore-changes-final-windows](bug-restore-changes-final-windows.md) marks the undone time as `stale` until the resume, which by reading covers it. It has
not shown since, in too few runs to prove that. It has no test of its own.
