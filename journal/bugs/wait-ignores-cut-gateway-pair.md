# wait-ignores-cut-gateway-pair

Found by a tester of the operator's tools, in 0.5.0.

**Wrong answer.** Two of three gateways can't reach each other. Run `status --wait` 20 s later, and stop the third.
Expected: it waits. Got: it exits 0, with no mark at all. Then 0 of 30 devices get an ack in 15 s.

Promise: upgrading.md, "waits until the cluster can spare it".

Cause: `cannot_spare` in `aggregator/src/query/spare.rs` checks that feeders have two copies now, and not that a pair would be left. It ignores the reports' `unreachable`.

**Fix:** gateways greet up to four others, and report which they hear. A pair that hears each other must be left without each gateway. See [one test for sparing a node](../sparing-a-node.md).

**Wrong guess:** that `unreachable` would do. It names only a partner with copies on their way, so it is empty again once placement has parted the two.

**Test:** the case `wait-ignores-cut-gateway-pair`.
