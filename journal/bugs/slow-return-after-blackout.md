# slow-return-after-blackout

**Found by** the outside audit, in `audit/scenarios/site-lost-after-dark.toml`.

**Showed:** after a blackout, a region whose home site stayed dead resumed after up to 2.4 s, against 2.

**Cause:** with a relay dead only half of the members return, so the estimate waited 700 ms and not 200. And the standby gave 200 ms of head start to the dead controller, which the map still showed as up.

**Fix:** only members that have a relay are waited for, and only a controller that is heard gets a head start.

**Tests:** `it_returns_as_soon_with_a_relay_that_stays_dead`, and the scenario. The head start has no test of its own.
