# revoked-device-stops-late

**Open. Found by** a review of the fix of [revoked-device-follows-on](revoked-device-follows-on.md).

**Shows:** a device is revoked while its gateway, which has not heard of that, goes on acking. It should stop within 23 s. On a long ticket it takes 43 s, and up to 120 s if one of its relays is dead too.

**Cause:** a long ticket has it greet every 40 s. And one relay's word doesn't count against a gateway's, since either may have the old roster. A refusal names no version by which to tell.

**To try:** put the map's version into the refusal, and believe the newer. Long tickets would have to go for the rest, which doubles most devices' hellos.

**Test:** `known_revoked_device_stops_late`.
