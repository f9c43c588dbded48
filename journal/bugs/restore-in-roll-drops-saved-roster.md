# restore-in-roll-drops-saved-roster

**Open. Found by** an outside test of the fix for [restore-in-roll-shuts-out-old-nodes](restore-in-roll-shuts-out-old-nodes.md). 0.6.0 doesn't have it.

**Showed:** in the upgrade from 0.5.1, one gateway of three had yet to be rolled. A device was enrolled and another revoked, and the backup from before the upgrade was restored. Every other disk was sound.
Both changes were undone, although two gateways had saved them. Those two then served nothing, so no device got an ack, even once the enrolments were repeated. `status` said to set both their folders aside, and doing so lost 209 of 3,514 acked readings.

**Cause:** `format_of_restore` keeps format 5 if any node that is heard runs 0.5.1, and no roster is recovered in that format. A gateway of 0.6 still takes its later roster for a foreign one.

**Options:** keep format 5 only if no gateway of 0.6 has a later roster than the backup's, or recover the roster in format 5 too.

**Test:** the case of this name.
