# moved-devices-change-keys-twice

**Found by** a tester of keys and deployment, on 0.6.0.

**Showed:** in step 2 of `rotate devices`, 5 of 10 devices changed their keys and were then moved to another feeder. `status` said that 10 of 10 had changed.

**Cause:** gateways counted seats, also ended ones.

**Fix:** they leave the ended seats out. That visits only those, and only during a rotation.

**Test:** the case of this name.
