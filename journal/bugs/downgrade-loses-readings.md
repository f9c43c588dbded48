# downgrade-loses-readings

**Found by** a trial of the operator's tools, in 0.3.0.

**Showed:** going back to 0.2 and forward again dropped every unsealed reading of 0.3, with no loss named.

**Cause:** 0.2 takes later blocks for damage, and saves indexes without them. Those indexes were believed, though the bytes were still there.

**Fix:** indexes have a new version. The bytes that an older index skips are searched for blocks. One whose name says that its segment is empty is read at the start, and renamed.

**Test:** `an_index_of_an_earlier_release_hides_no_sound_block` in `store/tests/lineage.rs`, with indexes as 0.2 writes them.

**Cost:** earlier releases rebuild the new indexes, if they are started on the folder.

**Going back to 0.3,** tried in a review of the fix. Its coordinators refuse a `raft.log` of this release, and change nothing. With their backup it runs on the gateways' folders, and going forward again lost
none of 2,390 acked readings. But it named a false loss, since 0.3 had recorded places without their run. Such a place is now held against the log's end: `a_place_without_a_run_is_held_against_the_end_of_a_log_that_has_come_from_then`.

**Left:** 0.2 still starts on such a folder, and deletes the segments that its own retention asks for. A gateway whose log began with this release is taken to have lost it after such a round trip.
