# rotate-takes-archive-key

**Found by** a tester of keys and deployment, on 0.6.0, by reading.

**Showed:** with another key in `NORDLICHT_ARCHIVE_SECRET`, such as a rehearsal's, `rotate links` wrote that key into the gateways' files, and didn't say so.

**Cause:** `init` and `rotate` shared the step that reads the environment.

**Fix:** only `init` reads it.

**Test:** `a_rotation_takes_up_no_edit_and_no_archive_key`.
