# stop-needs-cluster-file

**Found by** a tester who checked clients' records against the promises.

**Showed:** with `cluster.toml` moved aside, `emergency-stop --dir` said that the folder holds no cluster, and 20 of 20 devices went on. A garbled file did no harm.

**Cause:** `ClusterDir::open` demanded that the file exist, before it fell back on the copy in `admin/`.

A second tester found that a valid edit of the addresses, on which `init` had not run, did the same. The first fix had missed that.

**Fix:** it demands only the keys, and goes by that copy first. That mends every order, and `status`.

**Test:** `orders_need_no_cluster_file`.
