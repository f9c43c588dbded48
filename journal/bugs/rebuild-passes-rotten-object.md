# rebuild-passes-rotten-object

**Found by** a tester of the operator's tools.

**Showed:** an object had turned to zeros. `rebuild` exited 0, and called the archive complete.

**Cause:** it compared names and sizes, and read only the objects that were known to be damaged.

**Fix:** it reads every byte before its verdict. Reading only each index would have found these zeros, but no flipped bit in a block.

Months of readings take days to read, and the fleet has no control meanwhile. So `rebuild` prepares the cluster first, says that the nodes can start, and checks afterwards.
The new cluster learns of such an object by its own scrub, or when it reads it.

**Tests:** `damage_that_nobody_knew_of_is_found_in_any_byte`, and the rebuild in `sealed/archive.rs`.

**Cost:** one download of the archive. A script that starts the nodes only after `rebuild` has exited waits for that.
