# aged-out-reading-counts

**No fix is possible. Found by** the work on [refused-reading-counts](refused-reading-counts.md), by reading.

**Shows:** an owner saves a reading and dies before the ack. The device reaches the next owner just as the reading turns 10 minutes old, and is refused for its age. Once the first owner is back, the reading counts, once and in its own window.
A moment later the device would have forgotten the reading by itself, with the same doubt.

**Proof.** Let a pair save a reading on both disks, publish its window, send an ack that is lost, and then be cut off. In a second world the reading never reached them. The next owner sees the same in both.

| Its answer | Breaks |
|---|---|
| Saved | In the second world, an acked reading is on no disk. It can't save it itself, since that time is being sealed |
| None | A reading that is too old must be refused with a reason, and the pair may never return |
| Refused, and left out when the pair returns | In the first world, a window and an export that had the reading lose it |
| Refused | Nothing, if the refusal only says that this gateway won't take it |

So the verdict can't promise more than that, and [the protocol](../../docs/protocol.md#acks) says so. Recording refusals would help only where the copy is known to lack the reading, and a device can't tell those cases from the others.

**Test:** none, since no behaviour is left to demand.
