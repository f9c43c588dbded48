# held-enrolment-undoes-revocation

**Fixed.** Found by a tester of the clients and connectors.

**Shows:** a file that `enrol` has sent is held up on its way. It reinstates one device and moves another. Meanwhile a later, confirmed enrolment revokes the first and moves the second elsewhere.
The older file then acts, and `enrol` exits 0. The revoked device reports again, and the other is back on the wrong feeder.

**Breaks** `docs/concepts/safety.md`: "An order that was held up, or that you have given up on, can't undo a later one".

**Cause:** an enrolment has no date, so only `If-Match` guards it, and the coordinators refuse the held one with 412. But `send_order` (`crates/api/src/client/order.rs`) takes the new version from that refusal and sends the file again.
That is safe only for orders that a date guards too.

**Fix:** an enrolment that names a date, and moves or reinstates a device, must have been given after the last enrolment (`State::judge_enrolment`). Other rows can't undo a revocation or a move.
It is judged before it enters the log, so old entries keep their effect.

**Not taken:** never renewing the version. The second of two enrolments in a script would then fail whenever its aggregator lagged.

**Test:** `audit/cases/orders/held_enrolment_undoes_revocation.py`.
