# With a gateway's disk dead and its process alive, its former feeders stayed on one copy

**How it showed.** In the outside check's plan `dead-disks`, seven feeders showed as `one_copy` until the disk was replaced, though they had two.

**Cause.** The gateway went on offering its spans from the index in its memory, and could give none. A feeder of which anything was still to be fetched, from whomever, did not count as equal on owner and copy.

**Fix.** Only what is to be fetched from the copy counts against that (`gateway/src/gateway/report.rs`). What a third gateway has is told by its tenure.

**Test.** `the_feeders_of_a_disk_that_stays_dead_get_two_copies_again` in `rig/deterministic/tests/logs.rs`, which failed before. The seeds had missed it, since all their faults end.
