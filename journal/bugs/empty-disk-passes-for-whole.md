# empty-disk-passes-for-whole

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** after a staggered stop the owner started on a new disk, and its copy not at all. Pages lacked 416 acked readings, and were not `stale`.

**Cause:** the tenure that the copy alone held ended at the tentative time, so the empty disk passed for a holder of all after it.

**Fix:** [A tentative time ends nothing](../undated-ends.md).
A second way there turned up while reading the gateway: a ledger reaches back a horizon from its last reading, and the leader took it to reach back from the tentative time.
After a stagger of 15 minutes, an empty disk thus counted as refilled with readings that nobody had compared. The leader now goes by the last reading that any gateway has told of.

**Test:** `an_empty_disk_holds_nothing_that_was_acked_after_the_coordinators_stopped` and `an_empty_disk_is_refilled_only_as_far_back_as_its_partners_ledger_reaches`.

**Cost:** none.
