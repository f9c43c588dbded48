# restore-changes-final-windows

**Showed:** a tester of this round's fixes. After a restore undid an enrolment, a final window went from 6 of 8 devices to 6 of 6, or lost a feeder's readings, and stayed `final`. Exports of it exited 0.

**Cause:** a window takes `enrolled` and its feeders from today's roster. Only devices' pages asked what a restore had undone.

**Fix:** windows of the time between the backup and the restore are `stale` until the operator resumes. They stay so for feeders whose enrolment changes within a day after the restore, and for their regions. So does
a region's window with readings of a feeder that the roster lacks. A drill now resumes after a restore, before it reads the windows back.

**Test:** `windows_that_a_restore_has_undone_are_stale_until_the_resume_and_for_good_where_an_enrolment_is_repeated`, and the tester's two cases, which failed before.

**Cost:** exports of that time need `--allow-missing` until the resume, and for those feeders for good, even if their enrolment was a new one.

**Failed:** saving each window's `enrolled` with it. Windows that are counted again would take it from the restored roster all the same.

**An enrolment that is not repeated** left its silent devices out of `enrolled` without a mark. The gateways' [memos](../restore-memos.md) now name its feeders and regions, whose windows of the undone time stay
`stale`. A repeat is also noticed if it leaves the count as it was. The test is `windows_of_an_enrolment_that_is_known_to_be_undone_stay_stale_though_it_is_not_repeated`.
