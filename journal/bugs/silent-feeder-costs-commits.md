# silent-feeder-costs-commits

**Found by** a tester of the core, by reading.

**Showed:** only in a test. An owner sent a new copy the last blocks of a feeder that had been silent for over 10 minutes. A copy rejects a message with a block that it has trimmed, so the other feeders in it would lose a commit, and their devices resend.

**Fix:** those blocks go when they leave the ledgers (`gateway/src/owned.rs`).

**Test:** `a_new_copy_is_sent_no_block_that_it_may_have_trimmed`.
