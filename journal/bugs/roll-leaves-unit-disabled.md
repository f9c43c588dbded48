# roll-leaves-unit-disabled

**Found by** a tester of keys and deployment, on 0.6.0, by reading.

**Showed:** a machine that had got its files by a roll ran its node, but would not have started it after a power cut.

**Cause:** only `install` enabled units.

**Fix:** `roll` does too.

**Test:** the case of this name, on the stand-in for systemd.
