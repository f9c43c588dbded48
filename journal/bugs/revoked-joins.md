# Revoked devices could drive a gateway out of service

**Found by** a review of the guards, in 0.3.0.

**How it showed.** Two revoked devices among a feeder's 100 sent joins to another gateway. The coordinators took the owner for unheard by its devices, and moved its feeder.

**Cause.** `Strays::admit` counted each genuine join as a symptom, whatever the term of its seat.

**Fix.** Only seats without an end count. The others still get routes: a device that was moved or reinstated during a long absence learns of its new seat only from its old owner's verdict. A route holds only addresses that the device knew before.

**Test.** `only_enrolled_devices_speak_against_their_owner` in `gateway/src/strays.rs`. It was not run against the old code.
