# tentative-time-cuts-loss-short

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** the coordinators stopped 40 s before the rest, and both gateways of a feeder came back with new disks before any device. The loss ended where the coordinators had stopped.
416 later acked readings were in no loss, and their pages were not `stale`.

**Cause:** the lost logs' tenures were ended at the present, by a time that is only a lower bound. Only a restore dated them again.

**Fix:** [A tentative time ends nothing](../undated-ends.md). Two torn logs, a forced removal and a pair's parting had the same mistake.

**Test:** `a_loss_reaches_to_the_last_reading_and_ends_once_the_time_is_sure`, with new and with torn logs.

**Cost:** such a loss also covers the outage, as it does when all start together.
