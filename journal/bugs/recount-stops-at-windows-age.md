# With `windows_age_s`, lost seconds and minutes were never counted again

**Found by** a tester of the core promises. After both owners had lost their disks, only the newest 20 minutes came back.

**Cause.** The count goes newest first, and retention moved up behind it. Beyond that mark, a chunk was counted only if a coarser one existed and was not final. `seconds_age_s` ended the count likewise, as a tester of the operator's tools showed (`minutes-not-recounted-beyond-seconds-age`).

**Fix.** A chunk is counted unless the finest step that is kept has its time as final (`recount.rs`, `summed_from`). Retention spares the seconds of the minute that is being counted.

**Test.** `coarse_windows_are_counted_again_however_much_of_the_finer_ones_retention_takes_meanwhile`, and the tester's case, which failed before.
