# command-not-logged

**Found by** the outside check and a review of the answers, in 0.3.0.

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

**Cost:** one more message five times a second from each coordinator to each aggregator. A crash marks up to 0.4 s more.

## A controller that was added unnoticed

**Showed:** by a review of the fix. An aggregator that heard no coordinator while a controller was added and took a region over vouched for
that time without its commands. So did one that had missed the return of a removed controller.

**Cause:** a running aggregator took its own map for the list of all who could sign.

**Fix:** each coordinator says which map it has, and since when that has had every controller: since the last removal of one, or a restore (`Promises::mapped_from`). A window is whole only once a majority has
named no newer map after it, or a lease was held throughout, or the promises rule out strangers. A controller that is new to the aggregator must answer for every window that is still open.

**Tests:** `commands_of_a_controller_that_was_added_unnoticed_are_a_gap_until_it_is_asked` and `commands_of_a_controller_that_came_and_went_unnoticed_are_a_gap`, which failed before. Three more
in that file demand that a restart leaves no needless gap.

**Cost:** the log has a gap while neither a majority of coordinators nor a lease holder is heard, and keeps it for time that is then over 10 minutes old. The gap of a power cut begins up to 0.3 s earlier.

**Failed:** demanding the coordinators' promises for every window. Each restart of a majority would have left a gap for good, in which nobody could have signed.
