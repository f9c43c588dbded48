# device-queries-stop-acks

**Found by** an outside test of 0.6.0.

**Shows:** 32 clients each read one device's last minute, about 20 times a second in all, while the gateways fill 62 to 76% of their core. Every query got 200, and only 26 to 78% of the readings were acked. The `queries` threads had 41 to 43% of the core.

**Cause:** only sealing yielded to the main thread. And a device's page decodes its whole feeder.

**Fix:** [one budget for all side work](../side-work-budget.md). A query that has waited for 9 s is refused. A page no longer builds the rows of the feeder's other devices, though it still decodes them.

**Cost:** queries are slower on a gateway that is short of cores.

**Tests:** the case, and those in `crates/gateway/src/budget.rs` and `crates/gateway/src/disk/queue.rs`.
