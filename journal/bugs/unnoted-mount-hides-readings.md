# unnoted-mount-hides-readings

**Open.** The fix of [stop-before-mount-hides-readings](stop-before-mount-hides-readings.md) leaves it.

**Shows:** as that bug did, if neither gateway has a note of its mount. The loss is named, and the [runbook](../../docs/operate/runbook.md#diskdisplaced) says how to get the readings back.
If a restore then undoes that time, no loss may be named, and its windows become `final` without those readings. A tester saw that once.

**Cause:** a gateway has no note in these cases.

- It has never run on its disk with this release. Nothing then tells the bare mount point from a plain folder.
- It may not write beside the mount point. The units in `deploy/` allow that, and otherwise the gateway warns at its start.
- The mount point is two or more levels above the data folder, and nobody has made the folder for the note. The gateway makes none there, or every trial under `/tmp` would leave one in `/`.

**Left to try,** for the last two: the coordinators could keep the note, and the gateway would then have to refuse readings.

**Test:** the case `unnoted-mount-hides-readings`.
