# restore-in-roll-gives-seat-away

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** a backup was restored while two coordinators of three were upgraded from 0.5.1. An unforced enrolment took an undone seat, and an export with `--allow-missing` gave 66 to 70 readings to a device that never ran, marked `device_unsure`. `status` did not say that enrolments were undone.

**Cause:** 0.6 recovers no roster in format 5, and had dropped the guard of 0.5.1.

**Fix:** after a restore without a recovery, enrolments need force until the resume. `status` says that they are undone.

**Tests:** the case of this name.
