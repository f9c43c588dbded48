# restore-cannot-repeat-relay-change

**Open.** Found by a tester of the operator's tools, in 0.5.0.

**Broken promise.** After a backup, replace `relay:0` of two with `relay:2`, which takes over its public address. Restore, and repeat the change.
Got: `node add relay:2` says "relay:0 already has that address". `node remove relay:0 --force` says "needs 2 other relay(s) up, and there are 1". The cluster stays on one relay.

Promise: backup.md, "Added and removed nodes: Add them, and then remove them".

Cause: in `coordinator/src/state/orders.rs`, `add_node` counts the address of a node that is down, and `drain_node` ignores `force` and that the node is down.

**Test:** `audit/cases/tools/restore_cannot_repeat_relay_change.py`.
