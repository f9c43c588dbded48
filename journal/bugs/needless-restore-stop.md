# needless-restore-stop

**Found by** stress drills, in 0.3.0.

**Showed:** one moved folder and one slow coordinator stopped the fleet, and one restore was entered up to three times.

**Cause:** any copy beside a bare majority counted as a restore, and entries were told apart by a date on which coordinators could differ.

**Fix:** a log names its coordinator. One's own moved log waits for the absent coordinator, and only a majority of copies, or another's log, is a
restore without it. An entry is void if the stop is on for a restore that is later than the copy, or if such a restore was entered after the coordinator started. The seeded test found that last case: a resume came between two coordinators' entries.

**Tests:** `one_moved_folder_waits_for_a_slow_coordinator_and_stops_nothing`. `a_restored_cluster_starts_stopped_and_a_restarted_one_does_not` demands
exactly one entry again, and has a slow coordinator. `a_coordinator_that_is_slow_to_enter_a_restore_does_not_undo_the_resume`.

**Cost:** such a pair waits, without control, until the third is back.

**Left:** nothing known.
