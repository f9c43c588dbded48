# remounted-disk-supplements-final-windows

**Found by** a tester of the core promises. It is a sibling of [readded-gateway-supplements-final-windows](readded-gateway-supplements-final-windows.md) that needs no removal.

**Shows:** a power cut of 12 minutes leaves a last commit on the owner's disk alone. The owner starts with that disk unmounted, and the windows become `final`. It is then restarted with its disk.
The pages have 42 readings and the `final` windows 33, and neither is `stale`. The added readings were never acked. With the disk mounted from the start, the two agree.

**Cause:** a gateway without its log leaves its tenures, so nobody awaits it (`core/src/catalogue/edit.rs`). Its log later supplements that time, and aggregators pass over what is final (`aggregator/src/history/recount.rs`).

**Not reached.** No remedy was tried. Those of its sibling would have the same prices here.

**To avoid it,** bring the old disk back only if a loss is named, as the runbook says.

**Test:** `remounted_disk_supplements_final_windows` in `audit/known/clusters.py`.

**Ended** with its sibling, by [closed periods](../closed-periods.md): what the disk brings is kept as late. The case of this name tests it.
