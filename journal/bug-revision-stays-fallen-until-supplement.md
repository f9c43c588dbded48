# revision-stays-fallen-until-supplement

**Found by** the outside check, in the plan `horizon` with seed 262716.

**Showed:** a feeder's owner lost 6 s of its log in a blackout of 10 minutes, and its copy came back just after that period was due to be sealed. For 15 to 17 s more, every aggregator gave those windows with revision 0, where they had had 67.
They were `stale`, and whole in the end. api.md allows a fallen revision only while neither gateway can give the readings.

**Cause:** sealing had begun without the copy, so its readings came only by a supplement. Meanwhile a recount asked only the files' holders.

**Fix:** it also asks each running gateway that is awaited for that time, or is the witness of its last seconds (`aggregator/src/history/recount.rs`, `plan`). The higher count stands, and the marks are as before.

**Test:** `what_only_a_late_holder_has_is_counted_before_it_has_supplemented_the_period`. The race itself, which showed in one of three runs of 10 minutes, was not played again. Why the supplement took 12 s was not traced.
