# restore-takes-final-back

**Fixed.** The manual had it as a limit. The fix of [restore-changes-final-windows](restore-changes-final-windows.md) causes it.

**Shows:** after a restore, the windows since the backup are `stale` and no longer `final`, although their sums stay. That lasts until `resume`.
It lasts for good where an enrolment was undone and the memos can't prove its headcounts: after the loss of a gateway's disk, a second restore before the `resume`, over 8,192 changes, or a new feeder.

**Cause:** a stored window has its sums, but takes `enrolled` from the roster of the day. Where the restored roster may lack an enrolment, the window's coverage could change. Dropping the mark is the lesser wrong.

**Tried:** [bringing the headcounts back from the memos](undone-enrolment-ends-final.md), which ended the usual lasting case. It can't act before the gateways are heard, and waits for the `resume`, since the archive's roster is replaced once the restored one changes.

**Not tried:** storing `enrolled` with each `final` row, which is a new format of history. It would not help an aggregator that has lost its disk.

**Fix:** [the roster never goes back](../roster-never-goes-back.md). The windows are `stale` only until the gateways have handed the roster back, and are then as they were, before any `resume`. They stay `stale` only if no disk has a roster.

**Test:** the case `restore-takes-final-back`.
