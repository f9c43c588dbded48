# disk-mounted-again

**Found by** a review of storage, in 0.3.0.

**Showed:** two gateways ran on empty folders, and were restarted with their disks. What they had acked meanwhile was gone, with two copies and no `stale`.

**Cause:** positions were compared as numbers, and the real disk was always the longer.

**Fix:** a position names its run (`store/src/log/lineage.rs`), and a log is whole only if it has come through the last position that is known of it.
One id for each log would not do: an old copy of the same disk that has grown since has that id too. Restarted one at a time, the gateways fetch from each other, and nothing is lost.
Restarted together, the loss is named, and withdrawn if either hidden folder is brought back.

**Tests:** `a_longer_log_does_not_pass_for_another` and `an_old_copy_that_has_grown_does_not_pass_for_the_original` in `store/tests/lineage.rs`, and
`longer_logs_of_another_lineage_do_not_pass_for_the_lost_ones` in `coordinator/tests/machine/logs.rs`. They use the new types, and were not run without the fix.

**Cost:** up to 16 empty `.run` files, and their ends in each report. A log whose `.run` files are deleted counts as another.
