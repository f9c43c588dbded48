# downgrade-loses-readings

**Showed:** going back to 0.2 and forward again dropped every unsealed reading of 0.3, with no loss named.

**Cause:** 0.2 takes later blocks for damage, and saves indexes without them. Those indexes were believed, though the bytes were still there.

**Fix:** indexes have a new version. The bytes that an older index skips are searched for blocks. One whose name says that its segment is empty is read at the start, and renamed.

**Test:** `an_index_of_an_earlier_release_hides_no_sound_block` in `store/tests/lineage.rs`, with indexes as 0.2 writes them.

**Cost:** earlier releases rebuild the new indexes, if they are started on the folder.

**Left:** 0.2 still starts on such a folder, and its own retention may delete segments. That shows as deleted on purpose.
