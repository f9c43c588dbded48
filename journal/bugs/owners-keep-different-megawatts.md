# owners-keep-different-megawatts

**Found by** a tester of the core, in a record of clients' requests. 0.5.0 has it too.

**Shows:** gateways are cut off from the other nodes for 2 s, one at a time. 15 s later, the two aggregators have different `delivered_w` for 3 to 5 windows, such as 80,871 and 79,837 W.
Both give the same `headroom_coverage`, which was 0.96, so neither window is `headroom_partial`. In two longer records such a difference was still there over a minute later.

**Promise:** two aggregators "can differ for a moment" (`docs/integrate/api.md`), and in the end all have the same windows (`audit/promises.md`).

**Cause,** by reading: in a failover, two gateways each send the power of some of a feeder's devices. `Balancer::on_feeder` keeps the part with more devices, and of two equal ones the first to arrive.
`Ord for Balance` would break that tie, but a chunk's summary has only `knowledge()`, which is equal, so the owners never compare.

**Test:** the case `owners-keep-different-megawatts`. It is a race, which showed in three runs of three.
