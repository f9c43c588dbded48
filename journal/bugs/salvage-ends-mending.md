# A file that was salvaged while a holder was away was never mended from that holder's copy

**How it showed.** A tester of the gateways' fixes flipped one bit in each copy, and kept one holder away for longer than `repair_after_s`. The other's bad block stayed lost after its return.

**Cause.** A salvaged file was no longer wanted.

**Fix.** The leader remembers which damaged copies it has tried, and mends again when another is in reach (`coordinator/src/history/mending.rs`).

**Test.** `a_damaged_copy_that_returns_after_a_salvage_still_mends_the_file` in `coordinator/tests/machine/sealing.rs`, which failed before.

**Cost.** Each new leader tries the copies of a salvaged file once more, and has it read once.

## A copy with only some of the lost blocks

**Found by** a review of that fix. Such a copy mended the damaged file in part, and the loss stayed as it was.

**Fix.** The file is salvaged again after each try, into a new file unless a listed one has those very readings. The loss is then what both salvages lack. The earlier one stays until it expires.
A supplement withdraws the loss too, if its fingerprint and the salvaged file's add up to the lost file's (`core/src/catalogue/damage.rs`).

**Tests.** `a_copy_that_returns_with_only_some_of_the_lost_blocks_narrows_the_loss_once` in the same file, `a_file_is_salvaged_again_only_if_it_has_gained_a_block` in `store/tests/mend.rs`, and
`a_supplement_withdraws_the_loss_of_a_block_only_if_it_has_those_very_readings` in `core/tests/catalogue.rs`.
