# repeated-enrolment-unmarks-pages

**Found by** a tester of the operator's tools, in the fix of [enrolment-after-restore-spoils-windows](enrolment-after-restore-spoils-windows.md).

**Showed:** a device was enrolled after the backup. After the restore, the repeat of its enrolment and the `resume`, its page of that time had none of 28 acked readings, and was not `stale`.
That outlasted the next sealing. An export with `--allow-missing` had all such readings. 0.5.0 passes the case.

**Promise:** a device's page has every reading that was acked before the question, or is `stale`.

**Cause:** `aggregator/src/http/readings.rs` marks the page of a device that was seated after an undone time, through `may_have_undone`. That now skips the question once any memo has told of that time, even one that told of this very enrolment.
Windows then go by the miscount's `feeders`, but pages only by its `reseated`, which a new device is not in.

**Wrong guesses:** that sealing before the repeat would drop the readings of a feeder which the restored cluster doesn't know. It keeps them.

**Fix:** if a memo tells of any undone enrolment, the pages of that time are marked for every device that has got a seat since. It may have had one on any feeder.

**Test:** the case `repeated-enrolment-unmarks-pages`.
