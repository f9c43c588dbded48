# restore-leaves-live-windows-short

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** a feeder had moved since the backup. At the restore one of its gateways had a new disk, and the other was down. After `resume`, 73 windows lacked 582 acked readings, and were not `stale`.

**Cause:** history asks whether an unheard log may have the last copy of a lost one's readings. The windows in memory did not.

**Fix:** they ask too.

**Test:** `after_a_restore_recent_windows_are_stale_while_one_log_is_gone_and_another_is_unheard`.

**Cost:** none.

## At a tentative time

On a crowded machine the case failed once more, with 95 of 95 windows short. The coordinators had heard no device at first, so their time went on from the backup's.
An aggregator asks only about windows from before its start, and by that time it had started before them. That cause is from reading the logs and the code.
It now asks about all the undone time. The same test has an aggregator whose start lies before that time.
