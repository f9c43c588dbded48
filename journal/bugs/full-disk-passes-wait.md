# full-disk-passes-wait

Found by a tester of disks and load, in 0.5.0.

**Wrong answer.** One of three gateways has a full disk, and is restarted. `gateway_disk_failed` falls from 1 to 0, though the disk is still full. `status --wait` exits 0, so another gateway is stopped.
Expected: the wait names the full gateway. Got: 0 of 12 devices get acks. 2 of 2 runs.

Promise: the same.

Cause: a gateway that `is_cramped` gets no feeders, so no commit of it fails. `aggregator/src/query/spare.rs`, `lack_of_node`, doesn't look at `is_cramped`.

**Fix:** that of [wait-ignores-full-gateway](wait-ignores-full-gateway.md).

**Test:** the case `full-disk-passes-wait`.
