# stop-waits-for-name-server

**Found by** a tester of keys and deployment, on 0.6.0.

**Showed:** the cluster file in the cluster's folder had a host name, and the name server was silent. Devices obeyed for 20.2 and 20.1 s after `emergency-stop --dir` had begun.

**Cause:** `ClusterDir::open` loaded the edited file, only to warn of edits, and that resolves names. A client opened the folder twice, at 10 s each.

**Fix:** `ClusterSpec::load_edit` lets each host name stand for the address that `init` found. A client opens the folder once.

**Cost:** an edit that only puts one host name in the place of another gets no warning.

**Weighed:** a hash of the text that `init` ran on. Existing folders have none, and a new comment would count as an edit.

**Test:** the case of this name.
