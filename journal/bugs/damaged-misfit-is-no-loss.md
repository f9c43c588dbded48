# damaged-misfit-is-no-loss

**Found by** a reader of `missing::was_needed`.

**Showed,** in a test: a gateway came back with a damaged file that other coordinators had had sealed, and whose bounds fit no period. Its log withdrew the loss of that time, and nothing named the file's readings as lost.

**Cause:** an unlisted damaged file was named only if it could be listed once it was mended.

**Fix:** it is a possible loss of its time, like a [misfit](../misfits.md) that is damaged later, unless another gateway has brought it whole.

**Cost:** nothing withdraws that loss if a sound copy comes later, though its readings are then kept.

**Test:** `or_if_it_is_damaged_when_it_comes` in `returns.rs`, which failed without the fix.
