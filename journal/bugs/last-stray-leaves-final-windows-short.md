# last-stray-leaves-final-windows-short

**Found by** a tester of the operator's tools, in the fix of [restore-beside-cut-off-gateways-short-unmarked](restore-beside-cut-off-gateways-short-unmarked.md).

**Showed:** a cut-off pair went on acking beside a restored cluster. One of the two died and was removed. Windows lost their mark at once and became `final`, though the other returned with all that they lacked.

**Cause:** the time after a restore was in doubt only while two gateways were unheard.

**Fix:** when one of them is removed or returns empty, the others' logs count as untracked up to that moment (`untrack_strays` in `core/src/catalogue/untracked.rs`).

**Test:** `the_last_gateway_that_is_unheard_may_have_acked_until_the_other_was_removed`, and the tester's case.

**Cost:** if both turn out to be gone, their loss reaches up to the first one's removal, where it ended at the restore.

**Left:** sealing goes on after that removal. By reading, files that the pair has sealed with other bounds can then not be listed.
