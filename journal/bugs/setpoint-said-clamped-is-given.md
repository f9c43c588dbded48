# setpoint-said-clamped-is-given

**Found by** a tester who checked a record of clients' requests, in 0.5.0.

**Showed:** just after a resume, the reply to a setpoint of 30 kW said `power_w: 0, clamped: true`. The devices gave 30 kW.

**Cause:** the reply took the reserve from the last command, which was from before the resume.

**Fix:** a reserve of nothing at all, or one from before a new limit, is taken for unknown, so both fields are null. Waiting for a later window, as a dispatch does, would hold up a station's next setpoint.

**Tests:** `a_setpoint_right_after_a_resume_is_not_called_clamped`.

**Cost:** a region that truly has no reserve gets null too. [A later fix](setpoint-hides-no-effect.md) ended that.
