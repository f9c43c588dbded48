# wide-damage-names-false-loss

**Open. Found by** the work on [damaged-logs-name-false-loss](damaged-logs-name-false-loss.md), whose fix leaves it.

**Shows:** a power cut damages several bytes of a block in each of a feeder's logs, and ruins both running indexes. Every acked reading can be read, and a `possible` loss names them all.

**Cause:** a checksum places only one wrong byte, and none in a log's last block.

**Proof for a part:** if the whole block is gone in both logs, nothing else is true. The two stretches may have held the same block of any backlog, and the disks would look the same.

**Tried, and taken out again** (the commit "Try labels in the log"): each commit begins with an empty block that lists the two commits before it. So the segment has its own index, under the same fsync.
With one block of 225 bytes in each commit, the log grew by 27%. Garbage at each of 286 offsets was then placed this often:

| Bytes of garbage | Up to 128 | 256 | 512 | 4,096 |
|---|---|---|---|---|
| Placed | 286 | 271 | 15 | 0 |

That should pass the case, which was not played with it. But disks lose whole sectors, and on a small gateway a sector takes the labels along. A large gateway's commits are far longer than a sector, so there it should work.
It also changes the write before each ack, and every check that takes a segment for readings alone: three tests of the store, the judge's `damaged_bytes` and the harness's `damage_blocks`. That seemed too much risk for a loss that is only named as `possible`.

**Weighed:** a plane whose readings still match its fingerprint proves the block's feeder and span, but not the windows of a damaged plane. Two holes in one span would still name 10 s.

**Left to try:** where most of a block is left, holding those bytes against the other log's blocks would identify it. That takes a new exchange between gateways, and a way to withdraw the loss. Or labels that lie at least a sector after their blocks.

**Tests:** the case `wide-damage-names-false-loss` shows the over-caution. `one-block-lost-from-both-logs-is-marked` and `two-blocks-lost-from-one-log-each-are-marked` play the two worlds of whole blocks,
and demand the `possible` loss and marked pages in both. Only the first has lost readings.
