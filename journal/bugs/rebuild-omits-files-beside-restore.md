# rebuild-omits-files-beside-restore

**Found by** a tester of the operator's tools, by reading. A test of the archive then showed it.

**Showed:** a cluster ran on beside one that was restored from its backup, and both uploaded. `rebuild` left out the first one's newer objects in silence.

**Cause:** it took unlisted objects only from beyond the end of the newest manifest, which was the restored cluster's.

**Fix:** it also takes those that were sealed since a backup that the manifest says was restored. One whose bounds don't fit is named as a loss (`archive/src/contents.rs`).

**Test:** `a_rebuild_takes_or_names_the_files_of_a_cluster_that_has_run_on_beside_a_restored_one`. It has not been run on real clusters.
