# While one node was down, an unsafe removal of another needed no `--force`

**Found by** a tester of the operator's tools.

**How it showed.** Five coordinators were in three sites, as two, two and one. The removal of one of a pair was refused, since the loss of the other pair's site would leave no majority.
With the single one stopped for a few seconds, the same command succeeded. Once that was back, `status` said `LOSING SITE site-1 would cost: leases`.

**Promise.** nodes.md: a drain or removal needs `--force` "if the role could no longer survive the loss of a site".

**Cause.** `check_drain` in `coordinator/src/state/redundancy.rs` refuses only if no site is vital beforehand, and `vital_site` counts only nodes that are up. So a passing absence lifts the guard from a lasting change. All roles share that check.

**Fix.** `judge_drain` also asks [as if every node ran](../one-test-for-a-removal.md).

**Wrong guesses.** None. It was found by reading.

**Test.** The case `absent-node-waives-force`.
