# damaged-copies-dont-mend

Found by a tester of saved readings, in 0.5.0.

**Loss**, named. Both copies of a file that was sealed after the backup have a bad bit in the index, and each has one in a different block. The backup is restored.
Expected: the copies mend each other, as they do without the restore. Got: 400 of 1,309 acked readings are lost, though each block is sound on one disk. 3 of 3 runs.

Promise: storage.md, "Only a block that is bad in all of them is lost".

Cause: `Work::new` (coordinator/src/catalogue/mending.rs) fetches no other copy of a file that is not listed, and only one gateway salvages its own.

**Fix:** the leader has the other copies fetched as for a listed file, with a seal that says it is unknown. The gateway takes the size from its own copy's name. A file that passes its own checksums is adopted as it is,
and any other is salvaged with the blocks that it has gained. The size in that seal is beyond any file's, so a gateway of 0.5.0 fails the fetch and goes on as before. With a size of 0 it would never have answered.

Two more holes showed on the way. The salvage began before every gateway had shown its disk, and is made only once. And a file that had just been mended would have been salvaged too, and adopted twice.

**Cost:** the salvage waits for a gateway that is unheard since the restore, for `repair_after_s` at most.

**Tests:** `audit/cases/saved/damaged_copies_dont_mend.py`, and `copies_of_a_file_that_no_catalogue_lists_mend_each_other`.
