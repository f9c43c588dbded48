# idle-callers-fail-health

Found by an outside test of 0.6.0.

**Showed:** beside 200 silent connections, `--health` answered 0 of 6 probes within 3 s, after which Kubernetes restarts a container.

**Cause:** it stopped accepting at 64 callers, and gave each 2 s.

**Fix:** [One listener](../../crates/runtime/src/listener.rs) serves the station, `--health` and the tunnel. It always accepts, and when it is full, the address with the most callers that have yet to show who they are loses its oldest.

**Test:** `audit/cases/guards/idle_callers_fail_health.py`.
