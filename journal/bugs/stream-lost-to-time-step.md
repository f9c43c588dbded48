# stream-lost-to-time-step

**Found by** a tester of orders, in 0.5.0.

**Showed:** a setpoint that was streamed after a blackout, before any device was back, was confirmed and never given.

**Cause:** the step moved other setpoints, which it finds in the audit log. That has only a stream's first.

**Fix:** the state notes when each region's last setpoint was streamed at a tentative time, and the step moves it. No lease is granted in between.
The setpoint's own `from` won't do for that: it is the sender's date, and an old one would lengthen the hold by the whole step.
The step also dates the audit log's entries anew, and the age of the backup in a restore's.

**Test:** `the_last_streamed_setpoint_and_the_audit_log_move_with_the_step` and `the_stop_of_a_restore_tells_the_true_age_of_its_backup`.

**Cost:** an entry of the audit log that was read before the step has a later time afterwards.
