# damaged-copies-dont-mend

**Open.** Found by a tester of saved readings, in 0.5.0.

**Loss**, named. Both copies of a file that was sealed after the backup have a bad bit in the index, and each has one in a different block. The backup is restored.
Expected: the copies mend each other, as they do without the restore. Got: 400 of 1,309 acked readings are lost, though each block is sound on one disk. 3 of 3 runs.

Promise: storage.md, "Only a block that is bad in all of them is lost". known-issues.md states this as a limit.

Cause: `Work::new` (coordinator/src/catalogue/mending.rs) fetches no other copy of a file that is not listed, and only one gateway salvages its own.

**Test:** `audit/cases/saved/damaged_copies_dont_mend.py`.
