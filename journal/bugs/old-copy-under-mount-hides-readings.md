# old-copy-under-mount-hides-readings

**Found by** a tester of the fix of [stop-before-mount-hides-readings](stop-before-mount-hides-readings.md).

**Showed:** both gateways' folders were copied to disks, which were mounted over them. They ran there, and noted their mounts. Later they ran without the disks, and stopped.
With the disks back, 273 of 669 acked readings were in no page. The loss was named, but `DiskDisplaced` had not fired.

**Promise:** an acked reading is not lost. A gateway with a note of its mount saves beside the mount point.

**Cause:** `choose` in `runtime/src/interim.rs` heeds the note only if the mount point has no readings. Otherwise it deletes the note, and runs on the outdated copy.
A move to a late disk without a note leaves such readings there too.

**Test:** the case `old-copy-under-mount-hides-readings`.
