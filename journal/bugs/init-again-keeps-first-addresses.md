# init-again-keeps-first-addresses

**Found by** a tester of the operator's tools.

**Showed:** the cluster file was corrected and `init` run again before any node had started. The cluster was formed with the first run's nodes, addresses and sites. With other
addresses for the aggregators, no order could be given.

**Cause:** `admin/initial.toml` fixed the founding nodes at the first run, so that a later coordinator would not form a cluster. But the file `form-cluster` decides that.

**Fix:** coordinators' configs have the nodes of the last run.

**Test:** `a_cluster_is_formed_with_the_nodes_of_the_last_init_and_only_by_the_coordinators_of_the_first`.

**Cost:** a change of any node rewrites the coordinators' `node.toml`. A running cluster has no need of the new ones.
