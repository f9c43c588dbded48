# revision-stays-fallen-until-supplement

**Found by** the outside check, in the plan `horizon` with seed 262716.

**Showed:** a feeder's owner lost 6 s of its log in a blackout of 10 minutes, and its copy came back just after that period was due to be sealed. For 15 to 17 s more, every aggregator gave those windows with revision 0, where they had had 67.
They were `stale`, and whole in the end. api.md allows a fallen revision only while neither gateway can give the readings.

**Cause:** sealing had begun without the copy, so its readings came only by a supplement. Meanwhile a recount asked only the files' holders.

**Tried, and undone:** the recount also asked each running gateway that was awaited or a witness, and took the higher count. That [counted unacked readings of one disk](recount-counts-one-disk-readings.md), for good. A log doesn't say which of its readings were acked.
A final count now [replaces such a one](final-counts-readings-of-a-lost-disk.md). The fix was not tried again, since the unacked readings would still be counted until then.

**Test:** `known_revision_stays_fallen_until_supplement`. Why the supplement took 12 s was not traced.

**Ended.** A stale window from before the aggregator's start gets 503 while running gateways have all its readings and a count is due (`Copies::will_count`), so no log has to be asked. That goes by the catalogue, and by no timer. The test is `a_window_from_before_a_start_is_refused_while_a_running_gateway_has_yet_to_add_to_it`.
