# copied-roster

**Found by** a review of the guards, in 0.3.0.

**Showed:** after the cluster's objects were copied to a subfolder, the aggregators deleted the real roster and manifest.

**Cause:** the listing was recursive and kept only the last part of each name. Any name with the right beginning was a record, and older ones were deleted unread.

**Fix:** only direct children are listed, and a record's name must have exactly its form. A record goes only once two later ones have been read.

**Tests:** `an_object_in_a_subfolder_is_not_listed` in `archive/src/s3/tests.rs`, `a_stray_name_is_no_record` in `archive/tests/upkeep.rs`, and `archive/tests/s3.rs` against SeaweedFS.
They were not run on the old code. The case is right.
