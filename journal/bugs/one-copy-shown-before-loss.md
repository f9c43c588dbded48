# one-copy-shown-before-loss

**Found by** the outside check.

**Showed:** both gateways of a feeder came back from a power cut with torn logs, which had lost acked readings. `status` took the feeders out of `no_copy` when the first was back, and named the loss only when the second was.

**Cause:** a torn log counted as a copy of its whole tenure, though its last seconds could only be with the other holder.

**Fix:** a feeder is in `no_copy` while the witness of a torn log is away (`aggregator/src/copies.rs`). The check that makes the witness count also names the loss, so nothing lies between the two.

**Test:** `a_torn_log_is_no_copy_of_its_last_seconds_while_their_witness_is_away`.

**Cost:** `ReadingsOutOfReach` fires after an honest power cut too, if it tore an unfinished commit and the other holder stays away.

**Left:** a log that shows no tear counts as one copy, with those seconds `stale`. See [torn-tail-unnoticed](torn-tail-unnoticed.md).
