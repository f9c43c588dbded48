# second-restore-names-false-loss

**Found by** a tester of the operator's tools, in 0.5.0.

**Showed:** one gateway had an empty disk at a restore, and another at the next. `status` named a possible loss of all feeders, though every reading had had two copies in between.

**Cause:** the catalogue kept the first disk among the lost logs, and took the two for a pair.

**Fix:** a restore forgets the earlier ones if its backup shows that nothing is left with one copy.

**Test:** `a_disk_that_was_lost_at_one_restore_and_refilled_makes_no_loss_at_the_next`.

**Cost:** none.
