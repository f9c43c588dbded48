# export-omits-undone-feeder

**Found by** a tester of the operator's tools.

**Showed:** a device was enrolled on a new feeder after the backup. After the restore and `resume`, an export of the whole fleet had none of its readings, and exited 0.

**Cause:** the export checks the windows of the roster's feeders, and the roster had lost this one.

**Fix:** `/v1/placement` names the regions in which an enrolment of a time was undone, from the gateways' memos. An export or report of those regions, or of all, fails without `--allow-missing`.

At first it named them only while the roster lacked the feeder's number. A review of the fix (`reused-feeder-number-hides-undone-feeder`) gave that number to another region.

**Cost:** an export of those regions' commands of that time needs `--allow-missing` too.

**Test:** `no_export_passes_for_whole_without_a_feeder_that_a_restore_has_undone`, and the tester's case.
