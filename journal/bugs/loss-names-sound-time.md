# loss-names-sound-time

**Found by** reviews of the fixes of [one-bit-in-each-copy](one-bit-in-each-copy.md), [made-up-loss-stays](made-up-loss-stays.md) and [one-damage-fills-list-of-losses](one-damage-fills-list-of-losses.md).

**Shows:** the same two blocks, 15 s apart, are damaged in both logs. The loss also names the 80 readings of each device between them, which are there. Their pages are `stale`, and their export needs `--allow-missing`.

**Cause:** a loss is one range of time, and the catalogue keeps 16. Beyond that the oldest two of a kind are merged, with all the time between them. A loss is withdrawn only by files whose fingerprints add up to it,
so not by a supplement that has other readings too.

**Tried:** a loss for each hole. One case of damage then filled the list, and the merged losses named far more.

**Not built:** keeping the stretches within one loss. A list of them is a new stored form, in the log, the memos and the archive's manifest. The tenures that some losses keep could stand in for it,
if every mark and the API's list went by them. An error there would hide a loss, where this one only marks too much. Losses of files keep no tenures, and would still be merged.

That change would need three more. `Catalogue::has_named` must compare the stretches, or a loss that a memo tells of between two of them would be dropped. `Manifest::final_losses` must keep them, or a restore would name the whole range again.
And a mark is looked up for each feeder and window, so the tenures need an index. Two bad blocks of a sealed file would still be one range, since `Remains` stores only one.

**Test:** `loss_names_sound_time` in `audit/known/clusters.py`, for the two blocks only.

**Ended** in format 4: a loss, and the remains of a salvaged file, have the sound times within their range ([how](../closed-periods.md#losses)). A loss has up to 64 ranges, and names each of its feeders for all of them. The tests are `a_loss_names_no_sound_time_between_its_ranges_even_once_it_is_merged` and the one after it in `core/tests/catalogue.rs`.
