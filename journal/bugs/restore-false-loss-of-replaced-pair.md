# restore-false-loss-of-replaced-pair

**Showed:** both gateways of a feeder had been replaced since the backup. Repeating their removal after the restore recorded a loss, though every reading was there.

**Found by** a tester of the operator's tools.

**Cause:** the backup's last tenure names the two, and nothing in the restored cluster says that they handed their readings on.

**Fix:** the other gateways' [memos](../restore-memos.md) say that the two had left, and whether that lost anything. Their tenures then end without a loss, and their time counts as untracked on every other log.
A loss that was named at the first removal is named again.

**Failed:** cutting the loss back by the sealed files that are taken over. If the two had died and been removed by force, the same files would be there, with fewer readings.

**Test:** `repeating_the_removal_of_a_pair_names_a_loss_only_if_there_was_one`.

**Left:** if another gateway has lost its disk at the restore, the loss is named, since that one may have taken the readings.
