# revoked-devices-stay-in-quorum

**Open. Found by** a tester of the fix of [new-controller-lowers-quorum](new-controller-lowers-quorum.md).

**Shows:** 40 of 80 enrolled devices have run, and 30 of those are revoked. The other 10 get no commands, even after the controllers restart. Before that fix, the restart brought commands back.

**Promise:** a revocation lowers the quorum, and devices that have never run don't raise it.

**Cause:** `Estimator::on_counted` caps the count only by the number enrolled, so devices that have never run stand in for the revoked. The controllers then save that count under the new roster.

**Way out:** revoke the devices that have never run too. 0.5.0 needed that as well. [The saved quorum](new-controller-lowers-quorum.md) stays, since commands from too few meters are worse than safe defaults.

**To try:** lower the number by each fall of the enrolled. That is not enough by itself, since revoked devices' tickets stay in the census for up to 120 s and raise it again. Returns would have to count open seats apart.

**Test:** the case `revoked-devices-stay-in-quorum`.
