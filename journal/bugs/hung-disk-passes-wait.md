# hung-disk-passes-wait

Found by a tester of disks and load, in 0.5.0.

**Wrong answer.** One of three gateways has had no fsync return for 30 s. `status --wait` exits 0, so another gateway is stopped, as in a rolling restart.
Expected: the wait names the hung gateway. Got: 0 of 12 devices get acks. `gateway_disk_failed` is 0, so the rule of `GatewayDiskFailed` isn't met either. 2 of 2 runs.

Promise: upgrading.md, it "waits until the cluster can spare it"; runbook.md, `GatewayDiskFailed`: "The gateway can't write or read its disk".

Cause: `gateway/src/gateway/report.rs`, `report`, sets `disk_failed` for a write that fails, but not for one that hangs. Placement gives the gateway up by `commit_ms`, which `aggregator/src/query/spare.rs`, `lack_of_node`, ignores.

**Fix:** `cannot_spare` names a gateway whose commits have stalled, by placement's own bound. See [one test for sparing a node](../sparing-a-node.md).

**Trap:** a gateway without feeders commits nothing, so its last slow commit would have held up every roll. That figure now lapses after a minute. A commit that still hangs never does.

**Test:** the case `hung-disk-passes-wait`.
