# command-not-logged

**Showed:** a controller that was killed as its first command arrived left applied commands out of the log and out of every gap, in 10
of 40 tries, and in seed 1029291. So did a controller that was removed before an aggregator started.

**Cause:** aggregators vouched for a window from absence. A controller counted as idle if no coordinator listed its lease at that moment, but
a lease was listed only once it had been renewed. And only controllers of the present map were awaited.

**Fix:** each coordinator tells aggregators for which windows it knows all its promises, and when its last promise to each controller
ended, whether or not the claim won (`lease/src/promised.rs`). A controller is idle only in windows that a majority of voters knows, and in which it had
promised that controller nothing (`aggregator/src/signers.rs`). Controllers that were promised the region are awaited even if the map lacks them. For the
time before an aggregator's start, the coordinators must also answer for controllers that it has never heard of.

**Tests:** `a_controller_that_signs_once_and_dies_unheard_leaves_a_gap`, `commands_of_a_controller_that_was_removed_before_a_start_are_a_gap`,
`lease/tests/promised.rs` and the seed. The first three use the new message, so only the seed and the two cases were seen to fail before.

**Cost:** one more message five times a second from each coordinator to each aggregator. A crash marks up to 0.4 s more. If both owners of a region and most
coordinators restart, the owners' time away is a gap even if every controller can answer for it.

**Left:** an aggregator that hears no coordinator while a controller is added and takes a region over doesn't await that controller.
