# restore-in-roll-drops-saved-roster

**Fixed. Found by** an outside test of the fix for [restore-in-roll-shuts-out-old-nodes](restore-in-roll-shuts-out-old-nodes.md). 0.6.0 doesn't have it.

**Showed:** in the upgrade from 0.5.1, one gateway of three had yet to be rolled. A device was enrolled and another revoked, and the backup from before the upgrade was restored. Every other disk was sound.
Both changes were undone, although two gateways had saved them. Those two then served nothing, so no device got an ack, even once the enrolments were repeated. `status` said to set both their folders aside, and doing so lost 209 of 3,514 acked readings.

**Cause:** `format_of_restore` keeps format 5 if any node that is heard runs 0.5.1, and no roster is recovered in that format. A gateway of 0.6 still takes its later roster for a foreign one.

**Fix:** the restore goes on to format 6, and so recovers the roster, if a gateway of 0.6 has had a later map than the backup's. An old gateway that starts first no longer decides alone:
format 5 stays only once an old aggregator is heard, or all gateways but one.

**Cost:** as in 0.6.0, old gateways then get no work until they are upgraded, and `status` says so.

**Left:** an upgraded gateway that starts after format 5 was kept still serves nothing if its roster is later. In the changelog's order that can be only one gateway.

**Test:** the case of this name.
