# way-back-drops-readings-unmarked

**Now an assumption. Found by** a tester of the operator's tools, who took the changelog's way back to 0.5.0: "the backup, with the gateways' folders of that time". No step said to save those.

**Showed:** all readings that were acked since the upgrade were gone, and nothing said so. Played again on both releases, without an archive, with 120 readings from before the upgrade and 120 from after it:

| 0.5.0 is restored with | Those from before | Those from after | Marked |
|---|---|---|---|
| Copies of the old folders | There | Gone | No loss, and no page `stale` |
| Empty folders | Gone | Gone | A loss, and every page `stale` |

The folders of format 5 that had been set aside still gave all 240 under this release.

**Cause:** that way takes every disk back to the same moment. Nothing is left that knows of the time since, and the code that would have to notice is released.

**Changed:** only the manual. Its way back now uses empty folders, after an export, and says what that costs. A return to 0.5.0 that keeps the readings in the cluster doesn't exist: see [the format's gate](../format-gate.md).

**Why no fix exists here:** with those folders, no server has a byte that this release has written, and none of its code runs.

**Since 0.6,** copies of the folders no longer pass for the [committed ones](../committed-folders.md), so the same mistake under this release makes the nodes wait. An older release still can't know.

**Tests:** the case of this name plays both worlds under this release: copies from an earlier moment, and a power cut at that moment. `way-back-names-its-loss` plays the manual's way, by name, with a binary of 0.5.1 in `NORDLICHT_0_5_1`.
The forbidden way to 0.5.0 once left 1,893 readings missing from pages that were not `stale`.
