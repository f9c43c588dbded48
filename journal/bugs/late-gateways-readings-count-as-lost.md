# late-gateways-readings-count-as-lost

**Open. Found by** reading, with the fix of [recovery-skips-last-holder](recovery-skips-last-holder.md). The manual then listed it as a limit.

**Shows:** two gateways of four were down during a revocation. At the restore, a third and both aggregators had lost their disks, and the fourth started 20 s late. `status` told the operator to set its folder aside.
All 544 readings that it had acked were in no page, and the revocation was undone. Those pages were `stale`, and `status` said `ENROLMENTS MAY BE UNDONE`.

**Cause:** no memo knows of the revocation, so the recovery ends without the late gateway. A gateway with a later roster than the cluster's then serves nothing.

| Option | Verdict |
|---|---|
| Wait for any absent gateway beside a lost disk | Tried with the first fix. `restore-leaves-live-windows-short` has the same disks, a whole roster and a gateway that never returns, and it then got no acks |
| Take the late roster if it extends the cluster's | Not built. The log changes the roster that way only during a recovery, and a recovery begins only with a restore, which stops the fleet. It needs a new format of the log |

**Test:** the case. It fails as `WORSE` if the loss or the doubt goes unnamed.
