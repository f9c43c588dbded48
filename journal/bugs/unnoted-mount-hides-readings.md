# unnoted-mount-hides-readings

**Fixed.** The fix of [stop-before-mount-hides-readings](stop-before-mount-hides-readings.md) had left it.

**Showed:** as that bug did, if neither gateway has a note of its mount. In one trial, 372 of 1,452 acked readings were hidden. The loss was named.
If a restore then undoes that time, no loss may be named, and its windows become `final` without those readings. A tester saw that once.

**Cause:** a gateway has no note in these cases.

- It has never run on its disk with this release. Nothing then tells the bare mount point from a plain folder.
- It may not write beside the mount point. The units in `deploy/` allow that, and otherwise the gateway warns at its start.
- The mount point is two or more levels above the data folder, and nobody has made the folder for the note. The gateway makes none there, or every trial under `/tmp` would leave one in `/`.

**Fix:** the coordinators [commit each gateway's folder](../committed-folders.md), and the notes are gone.

**Test:** the case `unnoted-mount-hides-readings`.
