# stop-before-mount-hides-readings

**Open.** The fix of [displaced-pair-hides-readings](displaced-pair-hides-readings.md) leaves it.

**Shows:** both gateways of a feeder start without their disks, ack readings, and stop. The disks are then mounted over those folders. The readings are in no page, and their loss is named.
Starting the gateways once more without the disks, and mounting those then, brings them back.

**Cause:** no process without root can reach a folder under a mount. A mount namespace of its own doesn't help, since the kernel locks the mounts that it inherits.

By its manual, systemd starts the units in `deploy/` only once their `StateDirectory` is mounted, if it knows of the mount.

**Left to try:** not acking on such a folder at all. An empty folder must be taken unasked, as a replaced disk is. But the coordinators could note that a gateway's folder was a mount point, and count an empty one that is none as a failed disk.
That is a change of their state, and an operator who gives up a mount would have to say so. It has not been tried.

**Test:** the case `stop-before-mount-hides-readings`.
