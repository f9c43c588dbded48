# Verdict on the last fixes

A model that wrote none of the changes read every test, case, judge, checker, model and promise that was changed or deleted from e0d00e1d to 023dd908. It didn't run them.

**No drill, judge or checker differs from e0d00e1d, and no bound has been widened.** Of five objections, three are met, and [two stand](#objections).

## Changed tests

| Test | Verdict |
|---|---|
| [Both judges' rule on `stale`](step-of-time.md) | Looser for a while, and put back. Objection 1 |
| [`known_unprompted_device_stops_late`](recalls.md) | Its 23 s now gate. Its bench plays this release's servers, so a relay of 0.5.0 has no such test |
| [The set-up of the supplemented file](supplements-set-up.md) | Agreed. It pauses the coordinators too. The old one could lose readings that no disk had, and then demanded that the loss be withdrawn. No demand or wait has changed |
| [The cases of restores](undone-enrolments.md), `new-controller-lowers-quorum`, `quick-minority-moves-median` | Stricter |
| `lost-report-hides-outsized-park` | Stricter. It allows 1 s for 5 |
| `erased-flash-uses-up-stamps` | Stricter. It no longer retries a 503 |
| `storm`, `storm-small-and-late` | Stricter. Their 11 s now gate, where 20 s were known |
| `audit/roll`, `known_later_seeds_miss_tolerances`, the simulation's oracle | Stricter. The oracle's new second of lag is only for the new slow meters |
| The models of steering and meters | As strict. New settings default to the former behaviour, and messages reach a standby in the product's order |
| Cases and unit tests whose steps moved into helpers | The same sizes, waits and limits |

## Bugs that left the README since 81c3d423

| Bug | Test that now gates |
|---|---|
| `stop-before-mount-hides-readings`, `many-undone-moves-double-readings`, `forced-enrolment-unguards-the-next`, `stream-retry-gets-other-watts`, `revoked-devices-stay-in-quorum` | The case of each name. What the fixes leave is in the README |
| `unprompted-device-stops-late`, `outsized-park-waits-for-its-hello` | A test of the device each. Both fixes need new firmware |
| `storm-long-on-one-copy` | `time_without_readings_keeps_no_feeder_on_one_copy`. Objection 2 |
| `failover-forgets-slow-meters`, which was found since | Its case, and a test in `steering/turnout.rs`. Objection 5 |

Every bug that left [the page of limits](../../docs/known-issues.md) is in the README. The five objections that stood in [the verdict before](last-large-changes-verdict.md#objections) are met.

## Objections

| | Objection | State |
|---|---|---|
| 1 | Both judges and the promise were changed to excuse [marks after a blackout](../bugs/marks-follow-unwitnessed-blackout.md), with no attempt at a fix | Met. They are as they were, and the bug is open, with a test |
| 2 | The fix of [storm-long-on-one-copy](../bugs/storm-long-on-one-copy.md) covers only time without readings. Older readings that exist still stay on one copy | Met as a limit, not fixed. They wait for `repair_after_s`, as sealed files did in 0.5.0 |
| 3 | Refused backlogs after many undone moves, and 10 minutes that stay `stale` after an undone enrolment, were not in the README | Met. Both are listed |
| 4 | Three open bugs have no test: [many-undone-moves-refuse-backlogs](../bugs/many-undone-moves-refuse-backlogs.md), [missed-token-rotations-lock-node](../bugs/missed-token-rotations-lock-node.md) and the rest of [old-gateway-joins-after-upgrade](../bugs/old-gateway-joins-after-upgrade.md) | Each has had a case since, which is right with `--control`. The reader has not seen those |
| 5 | [failover-forgets-slow-meters](../bugs/failover-forgets-slow-meters.md) counts as fixed, but its case was wrong in 1 of 11 runs since, for a cause that is not proven | **Stands** |
