# quick-restore-marks-whole-roster-lost

**Fixed. Found by** an outside test of the doubts after a restore. 0.6.0 doesn't have it.

**Showed:** a device was moved, all servers crashed, and the coordinators started from a backup within the 2 s before the move took effect. The move came back.
Yet `status` said `NO DISK HAD THE LAST ROSTER` and asked for the enrolments again, and all windows since the backup stayed `stale`. No order lifts that.

**Cause:** `undone_enrolments` compares the memo's count of all changes with `changes_before(undone.end)`, which leaves out those that take effect later. An enrolment's lead is 2 s, and up to 7 s for the largest.

**Fix:** the count reaches 2 s past the restore. No enrolment that is ordered after the restore takes effect that soon, so none can pass for an undone one.

**Left:** an enrolment of 4,000 rows or more has a longer lead, by 0.25 s for each million. A restore that begins within that extra time of the order still gets the needless mark.

**Test:** the timed case of this name.
