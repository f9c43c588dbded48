# wait-ignores-full-gateway

Found by a tester of the operator's tools, in 0.5.0.

**Wrong answer.** The disk of one of three gateways fills slowly, to 0 bytes. Run `status --wait`, and stop another gateway.
Expected: it waits. Got: it exits 0, and shows the full one as `up`. `nordlicht_gateway_disk_failed` is 0. Then 0 of 30 devices get an ack in 15 s.
The same happens if that gateway's fsyncs hang. A disk that fills at once is noticed, if a write fails first.

Promise: upgrading.md, "waits until the cluster can spare it". The runbook's `GatewayDiskFailed` is for a full disk.

Cause: its feeders leave for `is_cramped` before any write fails. `lack_of_node` in `aggregator/src/query/spare.rs` looks only at `disk_failed` and `is_behind`.

**Fix:** `cannot_spare` names a gateway that is too full to be given feeders. See [one test for sparing a node](../sparing-a-node.md).

**Test:** the case `wait-ignores-full-gateway`.
