# rehearsed-restore-keeps-gateway-key

**Found by** a tester of the operator's tools, from a lead in 0.5.0.

**Showed:** the gateways had an archive key of their own. A restore was rehearsed, and `init` got a key that may only get and list, in `NORDLICHT_ARCHIVE_KEY_ID` and `NORDLICHT_ARCHIVE_SECRET`.
The rehearsal's gateways still uploaded two files with its test devices' readings to the real archive. What the real cluster or a later `rebuild` makes of those was not tried.

**Promise:** backup.md keeps a rehearsal from writing to the archive by "an archive key that may only get and list". It names no second key.

**Cause:** `init` keeps `gateways_archive` from `admin/` unless the gateways' own variables are set (`runtime/src/provision/keys.rs`).
The fix of [rehearsal-keeps-gateway-key](rehearsal-keeps-gateway-key.md) holds uploads back only in a rebuilt cluster.

**Wrong guesses:** none.

**Fix:** if the gateways have a key of their own, `init` takes a new archive key only together with theirs.

**Test:** the case `rehearsed-restore-keeps-gateway-key`.
