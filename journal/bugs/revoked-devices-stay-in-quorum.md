# revoked-devices-stay-in-quorum

**Found by** a tester of the fix of [new-controller-lowers-quorum](new-controller-lowers-quorum.md).

**Shows:** 40 of 80 enrolled devices have run, and 30 of those are revoked. The other 10 get no commands, even after the controllers restart. Before that fix, the restart brought commands back.

**Promise:** a revocation lowers the quorum, and devices that have never run don't raise it.

**Cause:** `Estimator::on_counted` caps the count only by the number enrolled, so devices that have never run stand in for the revoked. The controllers then save that count under the new roster.

**Test:** the case `revoked-devices-stay-in-quorum`.
