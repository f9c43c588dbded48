# old-stamp-outlasts-restore

Found by a tester of the operator's tools. It is a regression, from the fix of [erased-flash-uses-up-stamps](erased-flash-uses-up-stamps.md).

**Shows:** under 0.5.0, three armings beside one device with erased flash put the stamps three centuries ahead. After the upgrade the fleet is stopped, and a backup from before those armings is restored.
Six rounds of `resume` and `arm` succeed, and none of 9 sound devices obeys. Before the fix, they did.

**Promise:** a device obeys again after a later `resume` or `arm` (`docs/operate/backup.md`).

**Cause:** `stamp` in `coordinator/src/state/stops.rs` goes at most a century past the order's time, however many devices hold a later stop. The same release gave them that stop's stamp.

**Fix:** the lead may be all but 2^56 of the range. Any fixed lead keeps the stamps from running out, so a century bought nothing.

**Test:** `only_a_resume_or_arming_outranks_a_stop_that_devices_hold`, and the case `old-stamp-outlasts-restore`.
