# Fault tests and judges that changed since 0.3.0

A fault test may change only if it was wrong, and its replacement must be as strict. Each change below was read by someone who didn't write it.
New tests and drills are left out.

## Strictness that was lost, and is restored

| Test | Change | Now |
|---|---|---|
| `enrolled` and `copies` of `audit/outsider` | An ack could name any feeder that its device ever had. That suited a fix of [moved-device-refused](bug-moved-device-refused.md) which was then dropped | An ack must name the feeder of the reading's time again, and a doctored record shows that the check sees it |
| `readings_that_only_a_late_holder_has_join_the_history` | Its coordinators lost power 2.2 s before the rest, so the plain blackout was no longer played | It plays both. It draws no twins, as in 0.3.0: a twin keeps its backlog through the leap of an hour, and is rightly refused it |

## Looser, for a reason

| Test | Allows | Reason | Bound |
|---|---|---|---|
| The judge's `doubts.rs` | Windows that stay `stale` | A restarted log can't vouch for its end while the other holder is gone for good, and must say so | From 6 s before the crash to 5 s after the restart, on the feeders of the gateway that is gone. A test checks both ends |
| The judge's `unknowable` | A loss that names feeders which lost nothing | No disk tells whose blocks were torn off two logs | Only after two gateways were damaged together, and only feeders without a third holder |
| `true_copies` and the judge's `claims.rs` | A gateway that has dropped a sealed file counts as its holder | A false alarm: [judges-false-alarms](bug-judges-false-alarms.md) | The record has no time of deletion, so a false claim between a deletion and the next copy is not seen |
| The judge's `past.rs` | A sealed file outlasts a torn disk, and a file of the past outlasts an old one | Neither fault of a drill takes those files | |
| The judge's `archived.rs`, the audit's `retained_files` | Readings in the archive count as two copies, and files that retention may delete are not judged | False alarms | The fsyncs of archived readings are not judged |
| `lease/tests/handover.txt` | The second standby takes over 20 ms later | Standbys are 40 ms apart: [handover-slips](bug-handover-slips.md) | The transcript is still exact |
| `relay/tests/relay.rs` | A loan of listeners ends after 43 s instead of 23 | [concentrator-strands-devices](bug-concentrator-strands-devices.md) | The end is still checked |
| The same | A meter may be told a lower rank than its own | A region with few members invites more | The number invited is exact, and each vote must be passed on with its true rank |

## Faults that the simulation avoids

| Avoided | Why |
|---|---|
| Twins, in seeds with two gateways away or with lost time | With both holders away, two readings of one slot can be acked: [two-readings-one-slot](bug-two-readings-one-slot.md) |
| The archive's upkeep | It is not simulated, so its records count as written. `crates/archive/tests/upkeep.rs` and the plan `archive` cover it |

## As strict, or stricter

| Test | Change |
|---|---|
| `synced_before_ack` and the judge's `storage.rs` | A damaged gateway excuses only its own fsync |
| The audit's `health.py` | Saving and publishing are demanded after a restore |
| The judge's `limits.rs` | An overload of over 2 s fails a drill |
| `backlog_drains` of `audit/deployed`, the simulation's `totals.rs` and `past.rs`, the backup's test | Their excuses are out: [checks-loosened](bug-checks-loosened.md) |
| The simulation's plans | They add twins, failing reads, dead disks and missing segments from random streams of their own, so a kept seed keeps its faults |
