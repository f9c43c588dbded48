# rebooted-device-reuses-slot

**Found by** the deterministic simulation, with seed 104001927.

**Shows:** all clocks go back an hour in a total blackout, and a rebooted device then uses a slot twice.

**Cause:** with the wall clocks disproved, time resumes at the end of the saved readings plus the devices' uptime, so that their backlogs get free slots. One gateway was allowed to be silent, since each acked reading is on two.
Here the other had come back with an empty disk, and said that the readings ended at 0. So time resumed at the coordinators' mark, and 5 s of backlog were dated before it.

**Fix:** while any gateway is silent, the uptime is counted from the mark (`clear_of_saved_readings`), as it already was for two.

**Wrong guess:** that it was [time-wrong-after-blackout](time-wrong-after-blackout.md), which has a proof. That holds for the dates, but free slots need no true dates. The five seeds that were filed under it had this cause too.

**Cost:** if the wall clocks are disproved and a gateway is away, time can resume ahead by as long as devices had waited before the blackout. It is marked as unsure either way.

**Test:** `an_empty_log_does_not_vouch_for_a_silent_gateway_as_time_resumes`.
