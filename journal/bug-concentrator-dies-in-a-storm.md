# concentrator-dies-in-a-storm

**Open.** No fix was tried.

**Found by** the model of relays and devices that was built for [worst-day-collapses](bug-worst-day-collapses.md).

**Showed:** a concentrator died while the gateways were away and the relays shed hellos. Its devices were in their defaults for 33 s, against 2 s in calm.

**Cause,** by reading: relays shed direct hellos while they still hear the concentrator. A device whose direct try has failed makes only every 8th try direct, and those are shed too while the storm lasts.

**Test:** `known_concentrator_dies_in_a_storm`.
