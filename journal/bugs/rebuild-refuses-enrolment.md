# rebuild-refuses-enrolment

**Found by** CI, before any release had it.

**Showed:** a cluster was restored, and rebuilt before its `resume`. Its first enrolment then needed `--force`, since "no gateway is left to tell which enrolments the restore has undone".

**Cause:** that guard looks for an undone time with a loss in it. A rebuilt cluster inherits the undone times, and always has a loss. But its roster is the archive's, which keeps the undone enrolments until the `resume`.

**Fix:** the guard leaves out the restores of a former life (`coordinator/src/state/seatings.rs`).

**Cost:** it is also off if such a restore had lost its memos, and was resumed before the rebuild.

**Test:** `readings_move_to_the_archive_once_it_answers_and_outlive_every_disk`, which failed without the fix.
