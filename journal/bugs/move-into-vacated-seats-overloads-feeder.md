# move-into-vacated-seats-overloads-feeder

**Found by** two testers of the fix of [replaced-devices-shrink-push-for-good](replaced-devices-shrink-push-for-good.md), which caused it.

**Showed:** one file moved 15 devices off a limited feeder, and 15 onto it that reached no gateway. The feeder drew 241% of its limit for 12 s. With revocations in place of the first moves, and devices that were online, it was 193% for 0.4 s.

**Cause:** controllers guessed moves from counts of seats, and kept room only for a feeder's net gain. The same guess took revocations on one feeder and enrolments on another for a move, which held a push at 39% of the limit for 10 minutes.

**Fix:** the map tells nodes how many seats of each feeder were left for another one. That comes from the tables, so nothing stored changes. A feeder's new seats count as moved as far as devices left other feeders in the same change.
The room ends once as many more devices are heard, or vote from the new seats. Only the votes show devices that arrive as others leave.

**Tests:** `room_is_kept_for_devices_that_are_moved_in_as_others_leave` and `their_votes_end_that_though_no_more_devices_are_heard_than_before`. On a real cluster the first case now peaks at 97%.

**Left:** if one file both moves devices and enrols some that don't run, the feeders of those may keep room for 10 minutes, for at most as many as were moved.
In a region of over 5,000 only a sample votes, so an exchange of running devices can leave some room unused for that time. A controller still doesn't know of a move from before its start.
