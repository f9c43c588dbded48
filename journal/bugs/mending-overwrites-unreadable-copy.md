# Mending replaced a sound copy that could not be read for a moment with a damaged one

**Found by** a tester of the gateways' fixes. One copy had a bad bit, and reads of the other failed for 15 s. Afterwards both had the bad bit, and 50 acked readings were gone.

**Cause.** The gateway fetched the other copy, patched it with what it could read of its own, and renamed the result over its own even if that was still damaged.

**Fix.** Only a whole file replaces a copy. Otherwise the copy gets, in place, just the blocks and the index that are proven sound (`store/src/sealed/mend.rs`).

**Test.** `a_sound_copy_that_cannot_be_read_for_a_while_gets_no_damage_from_another` in `store/tests/mend.rs`.
