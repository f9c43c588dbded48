# A supplement or a salvaged file could end up with no holder in common with the file that it adds to

**Found by** a tester of the gateways' fixes, once, with a salvaged file whose original had come back.

**How it showed.** Windows that were counted again stayed `stale`, with no loss. Totals of two gateways can't be added up, so one must have all of a feeder's files of a period.

**Cause.** Repair preferred the first file's holders only at the moment of a copy. Later repairs and sheddings took each file by itself.

**Fix.** A file is out of order until it is on both holders of the one that it adds to, which is the first with the most feeders, and no such copy is shed (`coordinator/src/history/repair.rs`).

**Test.** `a_supplement_ends_up_with_the_holders_of_the_file_that_it_adds_to` and `a_supplement_of_some_feeders_stays_with_a_file_that_is_salvaged_later` in `coordinator/tests/machine/sealing.rs`.

**Cost.** A supplement is copied once more, since the gateway that made it rarely holds the first file.
