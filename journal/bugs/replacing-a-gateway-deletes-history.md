# replacing-a-gateway-deletes-history

**Found by** a tester of the operator's tools.

**Showed:** with `readings_bytes` and no archive, a gateway was replaced by an empty one. Part of its files went to the full gateways, and retention deleted the oldest periods of every feeder. So it did after a restart on an empty disk.

**Cause:** repair chose a target by its load and its free disk, and never by the limit. A gateway that had just started had not yet said that it had room.

**Fix:** after the site, repair prefers a gateway that stays within the limit, and otherwise the one that passes it least. Copies that fit nowhere begin only after 10 s (`coordinator/src/history/room.rs`).

**Test:** `a_gateway_or_a_disk_that_is_replaced_pushes_no_history_out`.

**Cost:** those 10 s, and a repair may have one target where it had several. While files need copies, the leader adds up the catalogue every 5 s.

**Left:** the others were still [filled up to the limit](replacement-fills-gateways-to-the-limit.md), which is fixed too. Two copies in two sites still come before old history. So a drain without a successor deletes what no longer fits, like the loss of a gateway.
