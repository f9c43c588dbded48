# restore-takes-final-back

**Open.** The manual had it as a limit. The fix of [restore-changes-final-windows](restore-changes-final-windows.md) causes it.

**Shows:** after a restore, the windows since the backup are `stale` and no longer `final`, although their sums stay. That lasts until `resume`, and for good on a feeder whose enrolment was undone, even once that is repeated.

**Cause:** a stored window has its sums, but takes `enrolled` from the roster of the day. The restored roster doesn't know the undone enrolment's date, so the window's coverage would change. Dropping the mark is the lesser wrong.

**Left to try:** storing `enrolled` with each `final` row, which is a new format of history. An aggregator that has lost its disk would also need the undone headcounts, from the memos. Neither has been tried.

**Test:** the case `restore-takes-final-back`.
