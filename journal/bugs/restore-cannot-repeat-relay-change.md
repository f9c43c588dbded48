# restore-cannot-repeat-relay-change

Found by a tester of the operator's tools, in 0.5.0.

**Broken promise.** After a backup, replace `relay:0` of two with `relay:2`, which takes over its public address. Restore, and repeat the change.
Got: `node add relay:2` says "relay:0 already has that address". `node remove relay:0 --force` says "needs 2 other relay(s) up, and there are 1". The cluster stays on one relay.

Promise: backup.md, "Added and removed nodes: Add them, and then remove them".

Cause: in `coordinator/src/state/orders.rs`, `add_node` counts the address of a node that is down, and `drain_node` ignores `force` and that the node is down.

**Fix:** from format 5 on, a node may take the address of one of its role that is down, which is thereby drained. `init` already refuses a file with both at one address, so that is no typo. Coordinators are left out, since they vote.

**Weighed:** letting force remove the dead relay first. The manual's order would still have failed, and the last two gateways can't be replaced in that way.

**Test:** the case `restore-cannot-repeat-relay-change`.
