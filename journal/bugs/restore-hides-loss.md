# restore-hides-loss

**Showed:** the coordinators and two gateways lost their disks. Feeders that had moved to those two since the backup lacked readings, with no loss named.

**Found by** a tester of the operator's tools.

**Cause:** the loss of a log was held only against the backup's tenures.

**Fix:** if two logs that no tenure accounts for are lost, [in any sites](restore-hides-loss-of-pair-in-one-site.md), the time since the backup is a loss for every feeder. It
is withdrawn if either comes back.

**Tests:** `two_logs_that_are_lost_with_the_coordinators_may_have_had_any_feeder_even_in_one_site`.

**Cost:** the loss names feeders that have lost nothing, since nothing knows which.
