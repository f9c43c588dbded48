# drifted-clock-is-never-set

**Found by** an outside test of 0.6.0.

**Shown.** A charger skipped heartbeats while it sent values, and was 3 s off. It had no readings or reserve 110 s later.

**Cause.** The agent waited for heartbeats, which OCPP lets a busy charger skip.

**Fix.** It triggers one when a minute has passed without, and every 10 s while dates are off. A charger that refuses that gets a `HeartbeatInterval` of 1 s, until its next heartbeat.

**Test.** The case of this name.

**Cost.** None.
