# hung-disk-passes-wait

**Open.** Found by a tester of disks and load, in 0.5.0.

**Wrong answer.** One of three gateways has had no fsync return for 30 s. `status --wait` exits 0, so another gateway is stopped, as in a rolling restart.
Expected: the wait names the hung gateway. Got: 0 of 12 devices get acks. `gateway_disk_failed` is 0, so the rule of `GatewayDiskFailed` isn't met either. 2 of 2 runs.

Promise: upgrading.md, it "waits until the cluster can spare it"; runbook.md, `GatewayDiskFailed`: "The gateway can't write or read its disk".

Cause: `gateway/src/gateway/report.rs`, `report`, sets `disk_failed` for a write that fails, but not for one that hangs. Placement gives the gateway up by `commit_ms`, which `aggregator/src/query/spare.rs`, `lack_of_node`, ignores.

**Test:** `audit/cases/tools/hung_disk_passes_wait.py`.
