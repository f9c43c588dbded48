# unit-restarts-at-once

**Fixed.** Found by a tester of the agent, in 0.5.0.

**Broken promise.** The agent's unit and `nordlicht-.service.d` are put side by side, as the manual says. `systemd-analyze verify` loads them; the unit was not run.
Expected a `RestartSec` of 5 s. systemd has 200 ms. 3 of 3 runs.

It breaks deploy/systemd/nordlicht-agent.service, which asks for 5 s because "Each start writes a boot count, often to an SD card".

Cause: a drop-in overrides the unit's file, and deploy/systemd/nordlicht-.service.d/common.conf sets 200 ms.

**Fix:** the shared drop-in no longer has `RestartSec`. Each unit has its own.

**Test:** `audit/cases/homes/unit_restarts_at_once.py`.
