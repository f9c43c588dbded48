# size-limit-deletes-before-recount

**Showed:** a tester of this round's fixes. With history at `history_bytes`, a power cut of 25 minutes left seconds and minutes short or `stale` for good, although the gateways had every reading.

**Cause:** retention took the last 200 ms chunks before they had been counted again, and the recount began no earlier than what retention had kept.

**Fix:** the recount also takes a removed chunk if the coarser one that stands for it is not final. It is saved, added up, and removed again.

**Test:** `seconds_whose_windows_retention_takes_before_they_are_counted_again_become_final_all_the_same`, and the tester's case, which failed before.

**Failed:** keeping the chunks until they are final. One absent gateway would then lift the size limit.

**Left:** a minute stays `stale` if its seconds are removed too before its gateways return.
