# upgrade-undoes-removal

**Showed:** after the upgrade a removed gateway was back, and every later change of the catalogue was void.

**Found by** a tester of the operator's tools.

**Cause:** old entries were replayed by today's rule, which leaves a former tenure open. That made a confirmed removal fail, and all later versions differ.

**Fix:** until the first boot of this release, a move ends the former tenure, as it did (`state/upgrade.rs`). The other changes to `apply` since 0.3.0 were read
for the same: none changes a version or an outcome of an old entry, or it waits for that boot too.

**Tests:** `a_removal_that_0_3_has_confirmed_stands`.
