# wide-damage-names-false-loss

**Open. Found by** the work on [damaged-logs-name-false-loss](damaged-logs-name-false-loss.md), whose fix leaves it.

**Shows:** a power cut damages several bytes of a block in each of a feeder's logs, and ruins both running indexes. Every acked reading can be read, and a `possible` loss names them all.

**Cause:** a checksum places only one wrong byte, and none in a log's last block.

**Proof for a part:** if the whole block is gone in both logs, nothing else is true. The two stretches may have held the same block of any backlog, and the disks would look the same.

**Left to try:** where most of a block is left, holding those bytes against the other log's blocks would identify it. That takes a new exchange between gateways.

**Test:** the case `wide-damage-names-false-loss`.
