# wait-misses-cut-of-many-gateways

**Open.** It remains of [wait-ignores-cut-gateway-pair](wait-ignores-cut-gateway-pair.md), and is from reading.

**Shows:** of six or more gateways, each reaches only the same one. `status --wait` passes, and without that one nothing is acked.

**Cause:** `keeps_a_pair` counts two gateways that don't greet each other as a working pair. Counting only those that do would block every roll where neighbours in the ring share a machine.

It has no test.
