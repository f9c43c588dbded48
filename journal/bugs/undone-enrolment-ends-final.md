# undone-enrolment-ends-final

It was the lasting half of [restore-takes-final-back](restore-takes-final-back.md).

**Showed:** after a restore had undone an enrolment, that feeder's and region's `final` windows since the backup were `stale` for good, even once it was repeated.

**Cause:** a window takes `enrolled` from the roster's headcounts, and the restored roster had none for the undone time.

**Fix:** a memo has the newest 8,192 changes of headcounts. After the `resume`, the leader puts those of the undone time into the roster (`coordinator/src/catalogue/headcounts.rs`), and later enrolments keep them.
So every aggregator gives the same windows as before, also one with a new disk.

A wrong `final` is worse than none, so it does that only if every gateway has handed back a memo, the newest has all changes that any other has, and [the backup had those feeders](recount-drops-undone-feeder.md).
The last 10 minutes before the restore stay `stale`. They were not `final`, and can get the backlog of a device on a seat that it had left.

**Weighed:** storing `enrolled` with each `final` row. That is a new format of history, and the two aggregators of a region would differ once one has lost its disk.

**Cost:** up to 130 kB in a memo, and one new roster, which nodes fetch as after an enrolment.

**Tests:** the case of this name, which fails without the fix, and, written after it, `a_resume_brings_back_the_headcounts_of_the_undone_time_unless_a_memo_may_be_missing`.
