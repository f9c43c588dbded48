# late-mount-in-roll-loses-readings

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** two gateways of three were upgraded from 0.5.1. After a power cut their disks were mounted 15 s late, and they later restarted on them. About 540 of 5,950 acked readings were in no page, in a named loss.

**Cause:** 0.6 dropped the `.unmounted` folders of 0.5.1, and commits folders only from format 6. In between, nothing kept a gateway off its bare mount point.

**Fix:** a gateway that finds the mount note of 0.5.1 and no mount waits for the disk, or for `use-this-disk`, which also deletes the note.

**Price:** such a gateway waits before it has any link, so only its log says why. The note outlasts the upgrade.

**Tests:** the case of this name, and `a_gateway_waits_for_the_disk_that_release_0_5_has_noted`.
