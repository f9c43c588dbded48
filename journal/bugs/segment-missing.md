# segment-missing

**Found by** a review of storage, in 0.3.0.

**Showed:** a deleted segment that was not the newest went unnoticed: no loss, no `stale`, two copies. An emptied old one made the gateway restart once a second.

**Cause:** a log was known only by its end. An index without its segment was tidied away, and a start assumed the size of segments that it didn't read.

**Fix:** trimming deletes in order, so any gap above the mark is a loss. So is an index without its segment, and a segment shorter than its index or its run says.
A start asks for every segment's size. Damage is a torn write only where a run ended, and zeros in the middle end the log there, for the coordinators to compare.

Damage is found only once, since the next index leaves it out. A restart before the coordinators had heard of it hid it for good, which was a further bug of this kind.
Now a log that has lost a block begins a new lineage before it saves any index.

**Tests:** `any_segment_that_is_missing_or_cut_short_is_a_loss` (five harms in three places), `trimming_leaves_no_gap_and_hides_none` and
`zeros_in_what_was_saved_shorten_the_log` in `store/tests/lineage.rs`. The simulation deletes and empties segments. They use the new lineage, and were not run without the fix.

**Cost:** one `open` for each segment at a start. A closed segment's index is synced before the next commit.

## Below the mark

**Found by** a review of that fix. The mark named only the highest segment that had gone. It passed a kept one after an earlier gap, or once 64 trimmed ones waited behind it, and that one's loss then showed only by its index.

**Fix:** the mark now passes no segment that is kept. Each later run of segments that have gone has an empty `.dropped` file, made by renaming one of them, so it needs no space (`store/src/log/trim.rs`). Trimmed segments no longer wait.

**Tests:** `a_segment_that_is_kept_among_trimmed_or_lost_ones_is_missed`, and `trimming_around_a_kept_segment_needs_no_space_and_a_power_cut_makes_it_no_loss`.
