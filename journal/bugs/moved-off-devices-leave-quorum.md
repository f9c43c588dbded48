# moved-off-devices-leave-quorum

**Found by** a tester of the fix of [revoked-devices-stay-in-quorum](revoked-devices-stay-in-quorum.md), which brought it in. 0.5.0 is right.

**Showed:** 34 of a region's 40 running devices are off, and are moved to its other feeder. Then 40 devices that have never run are revoked. The 6 meters that are left command the region.
No node has restarted in the outage, which [lost-count-lowers-quorum](lost-count-lowers-quorum.md) needs.

**Promise:** `docs/internals/control.md`: the quorum is 16, unless fewer than 32 of the enrolled devices have run.

**Cause:** `Register::set_table` clears `has_run` for a device that has moved, and its new feeder's register has never seen it. So the relays know of 6.
`Region::take_muster` takes all 40 revoked seats off the count, and raises it only to those 6.

**Fix:** the count keeps apart those that may have moved within the region and have not greeted since, and no revocation takes them off.

**Weighed:** relays could name the revoked seats that they have never seen. But a moved device's new seat is one of those, so the two cases look alike there too.

**Cost:** if it is the moved devices that are revoked, [they stay in the count](moved-devices-stay-in-quorum.md), as they did before either fix.

**Tests:** the case of this name, which the tester saw wrong without the fix, and `devices_that_have_moved_stay_in_the_count_until_they_are_known_to_have_left`.
