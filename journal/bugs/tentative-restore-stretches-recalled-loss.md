# tentative-restore-stretches-recalled-loss

**Found by** a review of the [memos](../restore-memos.md).

**Showed:** when a restore's tentative time ended, a loss that a memo or the manifest had brought back was stretched up to the present.

**Cause:** every loss that was dated within the tentative time was taken for one that had been found then.

**Fix:** the catalogue notes those that it was told of, and leaves their dates.

**Test:** `the_end_of_a_tentative_time_stretches_no_loss_that_was_told_with_its_dates`.
