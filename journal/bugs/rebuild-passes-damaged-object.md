# rebuild-passes-damaged-object

**Found by** a tester of the operator's tools.

**Showed:** `rebuild` said "complete" for an object that the cluster knew to be damaged, and counted its salvaged readings twice.

**Cause:** it goes by the objects' sizes, and the manifest did not name the damaged ones.

**Fix:** it does, and `rebuild` and the audit after a restore read those whole.

**Test:** `a_rebuild_names_an_object_that_the_cluster_knew_to_be_damaged_unless_it_has_been_put_back`.
