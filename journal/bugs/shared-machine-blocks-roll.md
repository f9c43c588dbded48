# shared-machine-blocks-roll

Found by a tester of the operator's tools. It is a regression, from the fix of [wait-ignores-cut-gateway-pair](wait-ignores-cut-gateway-pair.md).

**Shows:** three gateways run on two machines, and nothing is amiss. `status --wait` never passes: `without gateway:0, no two gateways on different machines would reach each other`.
So `deploy/machines roll` restarts no node of any role.

**Promise:** nodes can share a machine (`docs/operate/deployment.md`), and a release or a rotation rolls by `status --wait` (`docs/operate/upgrading.md`).

**Cause:** `indispensable` in `aggregator/src/query/spare.rs` waives the check for two gateways, but counts gateways where `keeps_a_pair` counts machines.

**Fix:** a pair need be left only where the gateways have three machines, or all share one.

**Test:** the case `shared-machine-blocks-roll`.
