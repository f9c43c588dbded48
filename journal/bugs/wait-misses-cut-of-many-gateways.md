# wait-misses-cut-of-many-gateways

**Found by** reading. It remained of [wait-ignores-cut-gateway-pair](wait-ignores-cut-gateway-pair.md).

**Showed:** each of six gateways reaches only the same one. `status --wait` passed, and without that one 0 of 15 devices got acks.

**Cause:** `keeps_a_pair` counted two gateways that don't greet each other as a working pair.

**Fix:** only two that hear each other's greetings count, unless one is of 0.5.0 and sends none.

**Wrong guess:** that this would block every roll where neighbours in the ring share a machine. Each greets two to either side, so the ring holds together without any one of them,
and somewhere in it two neighbours are on different machines.

**Test:** the case `wait-misses-cut-of-many-gateways`, which fails at ef7695e7.
