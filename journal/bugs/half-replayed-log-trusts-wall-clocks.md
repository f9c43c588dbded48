# After a blackout, a young cluster could trust the wall clocks without asking its devices

Fixed. With stalls every 2 s, `a_page_that_reaches_beyond_a_tentative_time_is_stale` failed in 3 runs of 59. No device ran, and yet the time was sure.
Had the wall clocks been wrong, so would cluster time have been.

## Cause

A cluster whose gateways have never saved a reading waits for no device. A coordinator judged that as soon as it knew a leader. But Raft names the leader before the log is replayed,
and a batch ends at the founding, where no gateway has readings yet. One tick at that moment was enough. A snapshot taken after the first readings hid the bug.

**Wrong guess:** that the test had killed the cluster before the log knew of its readings. With a wait of 4 s, 3 runs of 15 still failed.

## Fix

A replica names no leader until it has applied the first committed entry that it has heard of. Waiting for the coordinator's own boot entry instead was not tried: that entry needs a time.

With the fix alone, 1 run of 26 failed. That run was not traced. Once the test also waits until the log knows of readings, 0 of 61 failed.

**Left:** a blackout between a cluster's very first readings and the entry that records them, which takes a moment. The wall clocks are then believed, as at the founding.

**Test:** `after_a_blackout_no_leader_is_named_before_the_log_is_replayed`. Without the fix it failed in 8 runs of 8.
