# way-back-drops-readings-unmarked

**Open. Found by** a tester of the operator's tools, who took the changelog's way back to 0.5.0: "the backup, with the gateways' folders of that time". No step said to save those.

**Showed:** all readings that were acked since the upgrade were gone, and nothing said so. Played again on both releases, without an archive, with 120 readings from before the upgrade and 120 from after it:

| 0.5.0 is restored with | Those from before | Those from after | Marked |
|---|---|---|---|
| Copies of the old folders | There | Gone | No loss, and no page `stale` |
| Empty folders | Gone | Gone | A loss, and every page `stale` |

The folders of format 5 that had been set aside still gave all 240 under this release.

**Cause:** that way takes every disk back to the same moment. Nothing is left that knows of the time since, and the code that would have to notice is released.

**Changed:** only the manual. Its way back now uses empty folders, after an export, and says what that costs. A return to 0.5.0 that keeps the readings in the cluster doesn't exist: see [the format's gate](../format-gate.md).

**Why no fix exists here:** with those folders, no server has a byte that this release has written, and none of its code runs.

**Test:** the case of this name, which is played only by name, with a binary of 0.5.0 in `NORDLICHT_0_5`. It found 1,893 readings missing from pages that were not `stale`. Its control stays on this release, and is right.
