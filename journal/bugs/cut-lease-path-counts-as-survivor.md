# cut-lease-path-counts-as-survivor

**Found by** two testers, of the core promises and of devices and clients. It is a sibling of [cut-control-path-counts-as-survivor](cut-control-path-counts-as-survivor.md).

**Showed:** the link between two sites was down, or that between their one controller and a coordinator. `status` said that the third site's loss would be survived, and no alert fired. That loss ended all control.

**Cause:** `leases_survive` counted the coordinators and controllers that run elsewhere, whether or not they hear each other.

**Fix:** both report which coordinators they have not heard for 2 s. One of each must hear a majority among those that are left (`aggregator/src/survival.rs`).

**Tests:** `leases_survive_a_site_only_if_those_who_are_left_hear_each_other`, and both testers' cases.

**Cost:** reports have a new field.

**Left:** no part of `site_losses` says whether acks would go on. `readings_survive` is about saved readings only.
