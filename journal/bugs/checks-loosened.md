# checks-loosened

**Found by** stress drills, in 0.3.0.

**How it showed.** Five commits before 0.3.0 made a failing check pass by changing the check. A stress test's review of the history found them.

**Cause.** Each fault was taken for a limit of the product, or for a race of its test.

**Fix.** The faults are fixed, and their excuses are out.

| Commit | Excuse | Fault | Now |
|---|---|---|---|
| 3363787 | `audit/deployed` let the readings of a missed seat, and of the next, be refused | [moved-device-refused](moved-device-refused.md) | `backlog_drains` demands that every reading is saved |
| 3363787, ed8495c | Two drills were moved to `audit/scenarios/limits/`, which `audit/run` leaves out | [torn-tail-unnoticed](torn-tail-unnoticed.md) | `supplement-old-disk` and `supplement-torn-disk` are back in the suite, unchanged |
| 82c2ed9 | The simulation allowed a short window that was not `stale`, after a damaged disk had met another gateway's absence | The same | `has_two_bad_copies` is gone |
| 82c278b | After one torn or corrupt gateway, the simulation judged no claim of copies for the rest of the seed | The same | A torn disk has only the 1.2 s that any loss may take to show. A corrupt one has until it is back, and 0.5 s to scrub, before those |
| 9fe2ad9 | The backup's test started the moved coordinator last, and allowed three entries for one restore | [needless-restore-stop](needless-restore-stop.md) | It starts another coordinator late, and demands one entry |

A takeover while a dispatch converges has a test again, `a_takeover_while_it_converges_makes_no_step`. It runs on the model of `crates/controller/tests/steering`.
The test on a real cluster still waits for a settled offset, for the reason in [flaky-tests.md](../flaky-tests.md).

**Cost.** None.

**Left.** Rot in a sealed file can't show before the file is read, so the 0.5 s for the scrub stay. [changed-tests.md](../changed-tests.md) lists the allowances that have been added since.
