# cut-control-path-counts-as-survivor

**Found by** a tester of devices and clients.

**Showed:** a firewall parted one relay from the controllers, or the standbys from the relays. `status` said that any site's loss would be survived, and no alert fired. After that loss all devices were in their default.

**Cause:** `site_losses` asked whether a relay and a controller ran elsewhere, and not whether the one answered the other.

**Fix:** controllers report which relays have answered within 2 s. A relay doesn't count if it answers none of the remaining controllers that try it (`aggregator/src/survival.rs`). `SiteLossNotSurvivable` then fires.

**Test:** the end of the test of deaf relays in `aggregator/tests/aggregator/windows.rs`, and the tester's case.

**Cost:** reports have a new field.

**Left:** such a relay is not replaced by an idle one. And a relay counts if any remaining controller reaches it, even one that stands by only for its other regions.
