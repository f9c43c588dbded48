# up-mishandles-edited-cluster-file

**Found by** a tester of the operator's tools.

**Showed:** `up` overwrote a cluster file that had a typo, and put `readings_bytes = 50` in force unasked.

**Cause:** it opened the folder as the subcommands for orders do, which fall back on the last good file, and then wrote the configs from that.

**Fix:** `up` and `rotate` share `ClusterDir::open_edited`, which refuses what `init` would.

**Test:** `a_faulty_edit_of_the_cluster_file_is_refused_and_kept`.
