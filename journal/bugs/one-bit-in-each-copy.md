# one-bit-in-each-copy

**Found by** a review of storage, in 0.3.0.

**Showed:** one flipped bit in each copy of a file, in different blocks, cost all its readings. `node remove` then destroyed the rest.

**Cause:** a damaged file left the inventory, so the catalogue knew of no copy at all.

**Fix:** inventories name damaged files, and the catalogue keeps them (`catalogue/damage.rs`). They block a removal while nobody has a sound copy. One holder fetches each of the other
damaged copies, the archive's too, and takes every block whose checksum is right from either (`store/src/sealed/mend.rs`). Where both are wrong in one block or in the index, it tries each mix of the bytes
that differ. If blocks are still bad, the rest is sealed as a new file, and the loss narrows to the feeders and spans of those blocks. The damaged files stay until they expire.

**Tests:** `store/tests/mend.rs`, and `a_file_with_only_damaged_copies_is_mended_or_else_costs_one_block` in `coordinator/tests/machine/sealing.rs`. They use new calls, so only the case was seen to fail before. It is right.
On real processes, the same bit in both copies, or one in an only object, cost 50 of 910 readings, and the loss named that feeder and span.

**Cost:** the loss is shown for the seconds that mending takes. Files are mended one at a time.

## Without an index

**Found by** a review of that fix. A file was lost whole if its index had the same damage in every copy, or if its only copy was cut short.

**Fix:** blocks are then found by their magic numbers and their own checksums (`store/src/sealed/walk.rs`), both to mend another copy and to salvage. If they add up to the seal, the file gets its index back and is whole.
Otherwise the loss names the feeders and spans between the neighbours of each damaged stretch (`salvage.rs`).

**Tests:** `the_same_damage_in_every_copy_costs_at_most_its_block`, which tries every byte, and the two after it in `store/tests/mend.rs`.

**Left:** a loss is one range of time, so two bad blocks far apart name all between them.
