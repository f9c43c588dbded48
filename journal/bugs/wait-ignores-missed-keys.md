# wait-ignores-missed-keys

Found by a tester of the operator's tools.

**Shows:** one relay misses steps 1 and 2 of `rotate devices`, here because it gets SIGHUP in place of a restart. All devices change their keys, and no longer get through to that relay.
`status --wait` exits 0. When the other relay is then stopped, all 12 devices fall to their safe default. `status` does say that the step has yet to reach the relay, but `deploy/machines` doesn't read that line.
The wait also passes for a gateway that has missed step 1, while its feeders get no acks until they have moved.

**Promise:** `status --wait` ends when the cluster can spare any one node, and keys rotate while the fleet stays under control (`docs/operate/upgrading.md`, `keys.md`).

**Cause:** `lack_of_node` in `aggregator/src/query/spare.rs` doesn't look at a report's `device_keys`. A gateway or relay whose `newest` is under a generation that a relay has announced serves no device that has changed.

**Fix:** `cannot_spare` names such a node, and `deploy/machines` restarts it without waiting.

**Test:** the case `wait-ignores-missed-keys`.
