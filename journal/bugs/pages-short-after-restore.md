# pages-short-after-restore

**Found by** a review of storage, a trial of the operator's tools and a review of the coordinators, in 0.3.0.

**Showed:** pages lacked acked readings and were not `stale`: under new coordinators, for devices enrolled or moved since a backup, and for gateways added since. One unknown seat failed the whole export.

**Cause:** a catalogue that had missed some time took its own tenures, roster and map for all that there had been.

**Fix:** the catalogue notes the logs that may have readings which no tenure names: all of them at a restore, and any that is not empty at its first check (`catalogue/untracked.rs`). They are all read until that time
is sealed, its windows are not `final`, and pages are `stale` if two of them in different sites are away. After a rebuild the first tenures reach back over the horizon. Pages of the time between backup
and restore are `stale` until the operator resumes, and for good for a device that got a seat after the restore. `status` names the nodes of the cluster file that the backup lacks. `--allow-missing` counts readings of unknown seats and goes on.

**Tests:** `new_coordinators_count_on_every_old_log_until_its_time_is_sealed` in `coordinator/tests/machine/sealing.rs`, and `nordlicht/tests/orders/backup.rs`. Only the cases were seen to fail before.

**Cost:** for up to 20 minutes after a restore, each page asks every gateway.

**Orders that are not repeated.** Pages were still short and unmarked if the operator resumed without repeating a move or a `node add`. The gateways' [memos](../restore-memos.md) now tell of both. Pages of
the undone time stay `stale` for every device of a feeder that one has left. An unknown gateway counts as an untracked log that is away, until it is added again. The tests are in
`coordinator/tests/machine/restores.rs`, and `a_move_that_a_restore_has_undone_leaves_its_pages_and_windows_stale`.
