# wait-ignores-broken-relay-path

Found by a tester of the operator's tools, in 0.5.0.

**No control.** Cut the path between the controllers and one of two relays. Run `status --wait` 15 s later, and stop the other relay.
Expected: it waits. Got: it exits 0, though it prints `LOSING SITE site-0 would cost: relays`. All 40 devices then fall to their default.
The same happens if no device reaches that relay's public port.

Promise: upgrading.md, "waits until the cluster can spare it", and "the reserve stays on the grid".

Cause: `cannot_spare` in `aggregator/src/query/spare.rs` only checks that the map names two relays. It ignores the cut-off, deaf and unheard relays that `survival.rs` knows.

**Fix:** `cannot_spare` asks what `site_loss` asks, with each single node lost. See [one test for sparing a node](../sparing-a-node.md).

**Test:** the case `wait-ignores-broken-relay-path`.
