# rebuild-loses-a-region

**Found by** a tester of the operator's tools.

**Showed:** after a rebuild, one region's devices were acked and got no command. `status` left it out, and exports of the whole fleet failed.

**Cause:** the archive's roster was newer than its manifest, whose settings lacked the region.

**Fix:** a founding gives every region of the roster its settings, as the enrolment that made it did.

**Test:** `a_rebuilt_cluster_has_every_region_of_its_roster_though_its_settings_are_older`.
