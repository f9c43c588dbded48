# unknown-load-waives-force

**Found by** a tester of devices and clients.

**Showed:** just after its gateway was killed, a feeder that drew 20 kW took a limit of 500 W without `--force`.

**Cause:** the guard took a `stale` or missing window for no load.

**Fix:** devices that no fresh window speaks for count as up to 11 kW each. A limit that would need force at that load gets 503, so it can be tried again or forced. Higher limits pass, as they must during a fault.

A review of the fix (`failover-still-waives-force`) got the limit through a second later, when the new gateway published a window that was fresh and had no device yet. A partial feeder is now judged by the fullest of its windows of 2, 5 and 10 s before.

**Tests:** those of `aggregator/src/http/plausible.rs`, and both cases.

**Left:** a feeder that has been silent for over 10 s had no load. See [silent-feeder-waives-force](silent-feeder-waives-force.md).
