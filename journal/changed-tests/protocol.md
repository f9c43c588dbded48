# Changed tests: protocol 3

Each was compared with its version in 0.4.0 by someone who didn't change it.

| Test | What changed, and why | Verdict |
|---|---|---|
| Relay: old firmware is welcomed | Deleted, since only version 3 is served | No longer promised |
| Relay: `overload.rs` | Commands count tickets, acks have fingerprints, and batches are acked | As strict. No limit moved |
| The simulator's bench | A retry must equal the first in seat, boot and print, since a batch has no edition | As strict, but for the edition |
| Device: relays turn it away | It must stop obeying after 58 s, where it was 23 s | **Looser.** This needs a gateway that has missed the revocation and still acks. The device then stops with its ticket, during which the controller counts it. With a gateway that refuses it or is silent it stops at once, as before. The bound is among the known limits, and was not restored |
| Device: a thief's order | It ended with the key list that withdrew his key. It now lasts until the next command, or its hold | **Looser,** by at most 2 s. A changeover then causes no step. His later commands and his fence end at once, as before |
| Device: leaving a seat without verdicts | The 20 s of silence before the move are gone from the test, since silence now counts from the last verdict | The rule changed. A device that leaves too soon gets verdict 5 and is led back, which [was played](../keep-both.md#on-real-processes) with a move during 12 s of silence |
| Device: spreading a backlog, and slowing after losses | Deleted with their rules | No longer promised. Their successor demands exact counts of readings and frames at four credits |
| Device: a steady device reports at once | It starts from a boot, and so allows 6 windows for the welcome | It had lost its check of the report's figures, which is back |
| Concentrator: an ack for a former link | Deleted with the second port | As strict: `an_ack_for_the_reading_of_a_twin_settles_nothing` shows that a device takes no ack for other values, whatever its way |
| The simulator's sizes | A home has 8 cache lines for 7, and a line 80 bytes for 64 | Looser. They bound memory, and no behaviour |
| Three planted bugs | Ported to the new `orders.rs` | Not played for this check |
