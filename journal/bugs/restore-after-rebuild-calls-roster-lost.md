# restore-after-rebuild-calls-roster-lost

**Fixed. Found by** an outside test of the doubts after a restore. 0.6.0 doesn't have it.

**Showed:** a cluster was rebuilt and resumed, and later restored with every gateway's disk. All enrolments since the backup held. Yet `status` had `roster_lost`, and said `NO DISK HAD THE LAST ROSTER ... Repeat those since the backup in their order`, even after the resume.
The manual warns that an old move which is sent again undoes a newer one.

**Cause:** `roster_lost_until` finds the rebuild's own doubt, which lasts as long as its readings. `status` words it as the rebuild's only while `is_just_rebuilt`, which the next restore ends.

**Fix:** a doubt that ends before the undone time of every later restore is the rebuild's. `status` goes on showing it as `roster_unsure`, with the rebuild's date.

**Test:** the timed case of this name.
