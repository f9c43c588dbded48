# final-counts-readings-of-a-lost-disk

**Found by** a tester of the core promises, in what [final-counted-from-one-of-two-logs](final-counted-from-one-of-two-logs.md) had left.

**Showed:** after a power cut of 12 minutes, an owner whose log ended in unacked readings came back first and was counted. Its disk was then replaced. The windows became `final` with 36 readings, where 28 were stored.

**Cause:** a log doesn't say which readings were acked, and a count never fell.

**Fix:** a count of unsealed time that isn't final marks its cells as unproven, and so do the sums of those. A final row replaces such a cell and is never raised by one, on disk and in repair (`Row::merge` in `aggregator/src/chunk.rs`).

**Not done:** letting a final row replace any lower grade. One mistaken count would then destroy what the gateways had published.

**Tests:** `unacked_readings_of_a_log_that_is_lost_before_its_sealing_leave_the_final_windows`, and the tester's case.

**Cost:** a chunk with such cells has format 6, until it is final. The revision falls once, as api.md allows for readings that no gateway can give.

**Left:** until then the windows count those readings, and need not be `stale`. Counts that an earlier build has saved have no mark.

**Since 0.6** the revision no longer falls. The window keeps the higher count and is named as a `possible` loss, because the same evidence is all that shows [an old snapshot](../no-count-falls.md).
The test is now `unacked_readings_that_were_counted_from_a_log_that_is_then_lost_are_a_possible_loss`.
