# false-loss

**Found by** a review of storage, a trial of the operator's tools and stress drills, in 0.3.0.

**Showed:** BOTH COPIES LOST stayed for good with nothing lost: after a restore, after gateways had started without their disks, and when two disks went within 1.4 s.

**Cause and fix:**

- A restored catalogue expected files that retention had deleted since. Gateways and the archive's manifest now remember how far retention had gone, and say so.
- A loss of a log was never withdrawn. A tenure now keeps the logs that had it too, each with its last position. When one comes back, its gateway is a holder again and the loss goes.
  Those windows stay `stale` until the readings have been passed on or sealed.
- A log that later coordinators have had trimmed is not held against what a backup says of it.
- A new copy counted only once its owner had compared again, a round of commits after it had everything. Now the copy says so itself, when its marks equal the last ones
  of that boot of the owner (`gateway/src/gateway/catching_up.rs`).

**Tests:** `a_loss_is_withdrawn_when_either_log_comes_back` and `a_new_copy_that_has_caught_up_outlasts_both_former_holders` in `coordinator/tests/machine/logs.rs`, which use the new types and were not run without the fix.

**Cost:** a loss of unsealed readings keeps its tenures in the catalogue.

**Left:** a loss is not withdrawn once it has been merged with another, beyond the 16 that are kept, or if the log that comes back has a damaged block.
If the second disk goes before the new copy has caught up, the loss is named, even if what it lacked turns out to be nothing that was acked.
