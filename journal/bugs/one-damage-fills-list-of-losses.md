# one-damage-fills-list-of-losses

**Found by** a tester of the gateways' fixes, in that of [false-loss](false-loss.md#in-the-newest-segment).

**Showed:** nine damaged blocks of each feeder, in both logs, made over 20 losses. An older loss was merged with one of them, and so named the sound history between the two.

**Cause:** each of a feeder's holes made a loss of its own.

**Fix:** one check of a gateway makes one (`core/src/catalogue/edit.rs`). It reaches from the first block that both logs lack to the last.

**Test:** `many_holes_in_both_logs_make_one_loss`.

**Left:** beyond 16 separate losses, the oldest two of a kind are still merged, with all the time between them.
