# rebuild-revives-revoked-device

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** the object store was down for 6 s, a device was revoked, and all disks were lost. `rebuild` exited 0, and neither it nor `status` mentioned enrolments. After `resume` the device was acked and obeyed.

**Cause:** the catalogue doubted the roster, but the mark in `status` exempted a rebuild.

**Fix:** `rebuild` says that the last enrolments may be lacking, and `status` shows `ENROLMENTS MAY BE UNDONE` with the time of the rebuild. Enrolments still need no force, since the archive has no readings of seats that its roster lacks.

**Left:** no disk has the revocation, so the operator has to repeat it.

**Tests:** the case of this name.
