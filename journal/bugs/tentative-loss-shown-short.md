# tentative-loss-shown-short

**Found by** a tester of the fixes to restores, at 502f4050.

**Showed:** the coordinators stopped 30 s before the rest, and both of a feeder's gateways returned with new disks. While no device was on, the loss in `status` named 26 and 42 of the 600 acked readings that were gone.
Its end is a definite time, and `status` doesn't say that the time is tentative. If the coordinators stop with the rest, it names all.

**Promise:** the status names every loss (`docs/internals/replication.md`). This is what is left of [tentative-time-cuts-loss-short](tentative-time-cuts-loss-short.md), whose case looks only after the devices are back.

**Cause:** the catalogue now leaves the loss's end open, but `aggregator/src/cluster/copies.rs` cuts every end in the reply at `loss.at`, which is the tentative time.

**Fix:** an open end is shown in the year 9999. The reply's field can't be left out, and the wall clock is what a tentative time distrusts.

**Test:** `a_loss_without_an_end_is_not_shown_to_end_at_the_tentative_time_of_its_finding`.
