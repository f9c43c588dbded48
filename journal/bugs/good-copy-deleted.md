# good-copy-deleted

**Found by** a review of storage, in 0.3.0.

**Showed:** a gateway returned with 100 rotten files after they had been copied again, and a good copy of each was deleted. In a test, a surplus copy was deleted after it had become the last.

**Cause:** an inventory has only names, and nothing took a file out of `surplus` again.

**Fix:** a copy is surplus only once every holder that stays has read its own whole (`history/shedding.rs`). After each edit, a surplus copy of a file with under two holders is spared.
Its gateway is checked again before it counts, since it may have deleted the file already. Rivals, which have other readings under the same id, are marked and never spared.

**Tests:** `no_copy_is_deleted_for_one_that_has_rotted_unseen` in `coordinator/tests/machine/sealing.rs`, which uses the new job, and `a_surplus_copy_that_has_become_the_last_is_kept` in
`core/tests/catalogue.rs`, which is the case's patch. The other case is right.

**Cost:** a drain, or a return after repair, reads each file twice more, between the steps of sealing.

## A supplement's fetched copy

**Found by** a review of that fix. A supplement dropped the copy that it had fetched without the check, so it gave up a sound copy while another had rotted unseen.
It now drops nothing, and the third copy is shed like any other. So a returning gateway may keep the file in place of a fuller one.

**Test:** `a_supplement_gives_up_no_copy_for_one_that_has_rotted_unseen` in `coordinator/tests/machine/sealing.rs`.
