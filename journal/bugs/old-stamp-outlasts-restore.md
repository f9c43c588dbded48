# old-stamp-outlasts-restore

**Open.** Found by a tester of the operator's tools. It is a regression, from the fix of [erased-flash-uses-up-stamps](erased-flash-uses-up-stamps.md).

**Shows:** under 0.5.0, three armings beside one device with erased flash put the stamps three centuries ahead. After the upgrade the fleet is stopped, and a backup from before those armings is restored.
Six rounds of `resume` and `arm` succeed, and none of 9 sound devices obeys. Before the fix, they did.

**Promise:** a device obeys again after a later `resume` or `arm` (`docs/operate/backup.md`).

**Cause:** `stamp` in `coordinator/src/state/stops.rs` goes at most a century past the order's time, however many devices hold a later stop. The same release gave them that stop's stamp.

**Test:** the case `old-stamp-outlasts-restore`. It runs only if named, with release 0.5.0 in `NORDLICHT_0_5`.
