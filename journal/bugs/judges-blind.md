# judges-blind

**Found by** stress drills and a review of control, in 0.3.0.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `audit/check` passed a restore after which 67,968 readings were never acked | With most coordinators' disks damaged, none counted as back, ever, so all liveness was excused | Saving and publishing are demanded 2 s after all nodes have restarted together on old or torn logs, or after such a coordinator has granted a lease | The self-test's doctor for `backlog_drains` now leaves a reading unacked after a restore. The record of 0.3.0 that passed now fails |
| One gateway that was damaged twice excused both fsyncs | The judge counted faults. Both judges also counted a damaged gateway twice if its own fsync was on record | They count the distinct gateways that fsynced in time or were damaged since | `allowances::a_gateway_that_is_damaged_excuses_its_own_fsync_and_no_other` |
| A drill passed with a feeder at 104 to 115% of its limit for 7.8 s | `over_limit_s` was in no verdict | An overload of over 2 s, with batteries to spare and enough nodes to relieve it, is not `live` | `limits::an_overload_of_over_two_seconds_fails_the_drill_while_control_could_end_it` |

The unit tests were not run against the old judge.

**Left.** After a restore the audit still demands no commands, since the cluster starts stopped and a drill can't resume it. The plans `restores` and
`missed-restores` of `audit/outsider` do. The check of a whole window's last ack is still skipped after any damage. A drill sees no overload of a feeder without batteries; the plan `limits` does.
