# stop-before-mount-hides-readings

**Found by** the work on [displaced-pair-hides-readings](displaced-pair-hides-readings.md), whose fix left it.

**Showed:** both gateways of a feeder started without their disks, acked readings, and stopped. The disks were then mounted over those folders. The readings were in no page, and their loss was named.

**Cause:** no process without root can reach a folder under a mount. A mount namespace of its own doesn't help, since the kernel locks the mounts that it inherits.

**Fix:** such readings no longer go under the mount point (`runtime/src/interim.rs`). A gateway on its disk leaves a note in `MOUNT_POINT.unmounted`. If it later finds the note and no mount, it saves there.
It also starts there while that folder has readings. So the existing move to a late disk does the rest, whenever the disk comes. `DiskDisplaced` now fires as soon as the disk is missing.

| Option | Why not |
|---|---|
| The coordinators note the mount, and the gateway acks nothing without it | Two such gateways would lose every reading that is older than the horizon when the disks come. It needs new state and messages, and an order to give a mount up |
| Look under the mount with `open_tree` | It needs root, and the units have none |
| Hard links from every new folder to a place beside it | A first start can't tell a bare mount point from a plain folder, so every gateway would keep two names for each file for good |
| Read `/etc/fstab` | systemd already waits for the mounts that it knows |

**Cost:** a folder beside the mount point, and one more restart after a stop without the disk. The readings that were brought over stay there until the next time.

**Left:** [unnoted-mount-hides-readings](unnoted-mount-hides-readings.md).

**Tests:** the cases `stop-before-mount-hides-readings`, which was expected to fail, and `crash-before-mount-hides-readings`, which hid 400 of 637 readings without the fix.

**Since 0.6,** [committed folders](../committed-folders.md) have replaced this fix, and [its tests have changed](../changed-tests/0.6-folders.md).
