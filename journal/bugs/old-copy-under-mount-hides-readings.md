# old-copy-under-mount-hides-readings

**Found by** a tester of the fix of [stop-before-mount-hides-readings](stop-before-mount-hides-readings.md).

**Showed:** both gateways' folders were copied to disks, which were mounted over them. They ran there, and noted their mounts. Later they ran without the disks, and stopped.
With the disks back, 273 of 669 acked readings were in no page. The loss was named, but `DiskDisplaced` had not fired.

**Promise:** an acked reading is not lost. A gateway with a note of its mount saves beside the mount point.

**Cause:** `choose` in `runtime/src/interim.rs` heeded the note only if the mount point had no readings. Otherwise it deleted the note, and ran on the outdated copy.
A move to a late disk without a note leaves such readings there too.

**Fix:** the note counts whatever the mount point holds, and nothing there is changed.

**Wrong guess:** that readings in the mount point show that the operator has given the mount up.

**Cost:** an operator who moves the data off a mount, to the same path, must delete the note. Until then the gateway runs beside that data, and `DiskDisplaced` fires.

**A regression of this fix:** [moved-home-passes-for-unmounted](moved-home-passes-for-unmounted.md).

**Test:** the case `old-copy-under-mount-hides-readings`, which failed before.

**Since 0.6,** [committed folders](../committed-folders.md) have replaced this fix, and [its tests have changed](../changed-tests/0.6-folders.md).
