# A file that was salvaged while a holder was away was never mended from that holder's copy

**How it showed.** A tester of the gateways' fixes flipped one bit in each copy, and kept one holder away for longer than `repair_after_s`. The other's bad block stayed lost after its return.

**Cause.** A salvaged file was no longer wanted.

**Fix.** The leader remembers which damaged copies it has tried, and mends again when another is in reach (`coordinator/src/history/mending.rs`).

**Test.** `a_damaged_copy_that_returns_after_a_salvage_still_mends_the_file` in `coordinator/tests/machine/sealing.rs`, which failed before.

**Cost.** Each new leader tries the copies of a salvaged file once more.

**Left.** If the later copy has only some of the lost blocks, the file is not salvaged a second time.
