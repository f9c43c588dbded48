# wait-passes-unreached-relay

**Fixed.** Each relay came back from its restart without its public port. `status --wait` passed in 2 s, and then 0 of 40 devices followed. It passed for gateways and aggregators too.

**Cause:** a relay counted until it had been silent for 50 s.

**Fix:** a node counts once it serves. See [sparing a node](../sparing-a-node.md).

**Test:** the cases `wait-passes-unreached-relay`, `-gateway` and `-aggregator`, and `wait-passes-unheard-relay`.
