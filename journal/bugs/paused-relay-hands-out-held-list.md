# paused-relay-hands-out-held-list

**Found by** a tester of the fixes. It remains of [skipped-step-ends-control](skipped-step-ends-control.md).

**Shows:** a relay gets step 3 of `rotate command` before any controller has step 2. It stands still for 2.2 s just after its start, and then hands out its list. None of 8 devices is commanded until a controller has the new key.

**Promise:** by `docs/operate/keys.md`, the relays hold step 3 back until a controller has the new key.

**Cause:** `OwnList::on_probe` takes the controllers for those of 0.5.0 if two probes are 2 s apart with no `SignsWith` between them. Probes are far more frequent, so one comes first after a pause. `MaySign` is never taken back.

**Fix:** the timer is gone. A controller of 0.5.0 shows its key by the signature of a command, which the relay checks only until one fits.

**Test:** the case `paused-relay-hands-out-held-list`.
