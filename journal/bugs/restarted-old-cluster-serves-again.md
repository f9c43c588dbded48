# restarted-old-cluster-serves-again

Found by a tester of the operator's tools. It is no regression, but a gap in the fix of [old-cluster-commands-after-restore](old-cluster-commands-after-restore.md).

**Shows:** after a restore on new machines, the old relays fall silent and all 20 devices come over. Then the old coordinators restart, and the devices reboot.
All 20 go back to the old cluster. It acks their readings, the new one gets none, and they are still commanded 20 s after the new one's confirmed stop.
The readings also go to the old cluster if all its nodes were off during the restore, and start again afterwards.

**Promise:** one controller commands a region, and the old relays fall silent after a restore (`docs/internals/coordinators.md`).

**Cause:** `on_restored` in `relay/src/histories.rs` holds the restore's version against the relay's map version. That leaps to the present time whenever the coordinators start together, and then outranks the restore.
The coordinators' own `is_replaced` compares with the version of their last restore.

**Fix:** the relay compares the restore's version with its roster's, which leaps at a restore and at no restart.

**Test:** the case `restarted-old-cluster-serves-again`.
