# needless-restore-stop

**Showed:** one moved folder and one slow coordinator stopped the fleet, and one restore was entered up to three times.

**Cause:** any copy beside a bare majority counted as a restore, and entries were told apart by a date on which coordinators could differ.

**Fix:** a log names its coordinator. One's own moved log waits for the absent coordinator, and only a majority of copies, or another's log, is a
restore without it. An entry is void if the stop is on for a restore that is later than the copy.

**Tests:** `one_moved_folder_waits_for_a_slow_coordinator_and_stops_nothing`. `a_restored_cluster_starts_stopped_and_a_restarted_one_does_not` demands
exactly one entry again, and has a slow coordinator.

**Cost:** such a pair waits, without control, until the third is back.

**Left:** nothing known.
