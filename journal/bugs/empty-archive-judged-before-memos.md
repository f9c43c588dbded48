# empty-archive-judged-before-memos

**Found by** a tester of the operator's tools, in the fix of [restore-on-empty-archive-hides-loss](restore-on-empty-archive-hides-loss.md).

**Showed:** a restore on an empty archive named no loss if the first gateway to be heard had a new disk, and the others came 20 s later.

**Cause:** the audit ended as soon as one gateway had been checked, and a later memo didn't open it again.

**Fix:** that of [restore-on-older-archive-hides-loss](restore-on-older-archive-hides-loss.md), which holds each memo against the catalogue whenever it comes.

**Test:** `an_empty_archive_is_a_loss_though_the_gateways_with_memos_come_after_its_audit`, and the tester's case.
