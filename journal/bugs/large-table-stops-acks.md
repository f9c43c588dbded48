# large-table-stops-acks

**Found by** an outside test of 0.6.0.

**Shows:** 6.6 million devices are enrolled on one feeder, and every second one is revoked. Both orders succeed, but no later enrolment takes effect. After a gateway's restart, 4 to 12 of 24 devices on other feeders get no ack.

**Cause:** a feeder's table travels as one message, at 22 bytes a seat here. Links dropped messages of over 128 MiB, while a feeder may have 2^24 seats. Gateways wait for all tables, and one without a roster kept its feeders.

**Fix:** a link carries 512 MiB. A test bounds the bytes of the largest table, and an assertion holds the limit above that. A gateway without the roster [loses its feeders](full-disk-keeps-feeders.md).

| Option | Why not |
|---|---|
| Refuse the order | The order that outgrows the message is a revocation, which must not be refused |
| Send tables in pieces | It needs new messages for gateways, relays, aggregators and the recovery of a roster. It would keep the stream free for maps meanwhile, so it is the better fix if such feeders become real |

**Cost:** such a table holds up its stream for seconds. Nodes of 0.6.0 still drop it, so it passes only once sender and receiver are upgraded.

**Tests:** the case, and `no_table_of_a_full_feeder_takes_more_than_the_most_bytes` in `crates/core/src/roster/table.rs`.
