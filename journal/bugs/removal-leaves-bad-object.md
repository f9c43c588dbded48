# removal-leaves-bad-object

**Found by** a tester of saved readings.

**Showed:** a gateway had the last sound copy of an archived file, whose object had gone bad. It was removed while it restarted, without `--force`, and 416 of 416 acked readings were lost.

**Cause:** only a gateway that ran had to hand such a copy on. For one that was down, the unread object was trusted.

**Fix:** [the test of a removal](../one-test-for-a-removal.md) never counts the archive as the only copy. If no running gateway has the file, the removal needs `--force`.

**Test:** `an_unread_object_does_not_stand_in_for_a_gateway_that_is_down`.

**Cost:** `--force` is needed even if the object is sound. Reading it first would need a new exchange with the aggregators.
