# skipped-device-step-stalls-roll

**Found by** a tester of the operator's tools.

**Showed:** step 1 of `rotate devices` was not rolled. The roll of step 2 then waited at the second relay for 10 minutes, and failed. A second run went on.

**Cause:** a node lacks keys only once a restarted relay has announced them. `deploy/machines` looked for that once, just before, and then waited for a state that only this node's restart brings.

**Fix:** it goes on looking while it waits, and restarts such a node once no relay is down or catching up.

**Test:** the case of this name, which fails with the old script.
