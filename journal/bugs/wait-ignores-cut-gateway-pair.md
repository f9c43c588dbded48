# wait-ignores-cut-gateway-pair

**Open.** Found by a tester of the operator's tools, in 0.5.0.

**Wrong answer.** Two of three gateways can't reach each other. Run `status --wait` 20 s later, and stop the third.
Expected: it waits. Got: it exits 0, with no mark at all. Then 0 of 30 devices get an ack in 15 s.

Promise: upgrading.md, "waits until the cluster can spare it".

Cause: `cannot_spare` in `aggregator/src/query/spare.rs` checks that feeders have two copies now, and not that a pair would be left. It ignores the reports' `unreachable`.

**Test:** `audit/cases/tools/wait_ignores_cut_gateway_pair.py`.
