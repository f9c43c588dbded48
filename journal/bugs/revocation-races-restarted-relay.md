# revocation-races-restarted-relay

**Found by** a tester of the fix of [revoked-devices-stay-in-quorum](revoked-devices-stay-in-quorum.md), which brought it in. 0.5.0 is right.

**Showed:** 34 of a region's 40 running devices are off, and one relay restarts. Devices that have never run are then revoked. Now and then the 6 meters bring a command, which devices hold for 2 s.
[lost-count-lowers-quorum](lost-count-lowers-quorum.md) needs both relays to restart.

**Promise:** `docs/internals/control.md`: the quorum is 16, unless fewer than 32 of the enrolled devices have run.

**Cause,** by reading: `Census::muster` gives the number revoked as soon as either relay knows of it. If that is the restarted one, it knows of 6 devices.
The other's 40 are still as of the old table, so all 40 new ends come off them. The count is 6 until a later muster.

**Fix:** a revocation counts once the relay that knows the most devices has it, of those that are heard.

**Cost:** a relay that is heard, and gets no new seat table, keeps the quorum from falling until it does or is replaced.

**Tests:** the case of this name, which is a race and was wrong in 4 of 5 runs without the fix. `a_revocation_waits_for_the_relay_that_knows_more_devices_unless_that_is_silent` was not run without it.
