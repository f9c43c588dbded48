# smallest-cluster-cannot-roll

**Found by** a tester of keys and deployment, on 0.6.0, by reading.

**Showed:** in a cluster with one node of a role, no roll restarted any node.

**Cause:** that of [theft-blocks-roll-of-keys](theft-blocks-roll-of-keys.md).

**Fix:** the same.

**Test:** the case of this name.
