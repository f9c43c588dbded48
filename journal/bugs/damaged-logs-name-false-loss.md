# damaged-logs-name-false-loss

**Found by** a reader of the manual, which listed it as a limit.

**Shows:** a power cut flips one bit in each of a feeder's logs, and ruins their running indexes. All 76 acked readings could be read, and a loss named all 76.

**Cause:** without an index the damage [can't be placed](false-loss.md#what-cant-be-known), so each gateway leaves its whole tenure.

**Fix:** a block's checksum places one wrong byte (`store/src/block/correct.rs`). If the corrected block decodes to its own fingerprints, that proves its feeder and windows, and the gateway tells that hole as if an index had known it.
The block is still dropped and fetched again, like any other damaged one.

**Wrong guess:** that comparing the logs proves it, if the blocks that only the other log has are as long as the damaged stretch. Small feeders' blocks are often of one length. So a block that both have lost,
and an unacked one that only the other has, would pass, and a true loss would be hidden.

**Left:** [wide-damage-names-false-loss](wide-damage-names-false-loss.md).

**Tests:** the case `damaged-logs-name-false-loss`, and `one_bad_byte_is_placed_without_any_index`.
