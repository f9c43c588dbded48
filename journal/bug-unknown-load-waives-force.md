# unknown-load-waives-force

**Found by** a tester of devices and clients.

**Showed:** just after its gateway was killed, a feeder that drew 20 kW took a limit of 500 W without `--force`.

**Cause:** the guard took a `stale` or missing window for no load.

**Fix:** devices that no fresh window speaks for count as up to 11 kW each. A limit that would need force at that load gets 503, so it can be tried again or forced. Higher limits pass, as they must during a fault.

**Test:** `a_low_limit_waits_while_the_load_is_unknown_and_a_usual_one_does_not`, and the tester's case.
