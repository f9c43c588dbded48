# export-omits-undone-feeder

**Found by** a tester of the operator's tools.

**Showed:** a device was enrolled on a new feeder after the backup. After the restore and `resume`, an export of the whole fleet had none of its readings, and exited 0.

**Cause:** the export checks the windows of the roster's feeders, and the roster had lost this one.

**Fix:** `/v1/placement` names the regions of such feeders for a time, from the gateways' memos. An export or report of those regions, or of all, fails without `--allow-missing`.

**Test:** `no_export_passes_for_whole_without_a_feeder_that_a_restore_has_undone`, and the tester's case.
