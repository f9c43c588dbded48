# dispatch-doubles

**Found by** a review of control, in 0.3.0.

**Seen.** With half of the fleet unheard, or sending no headroom, twice the power was given, and shown as met.

**Cause.** The offset goes to every device, but was worked out from the headroom of those heard with a report. The cause that all of them share, and the design, are in [steering.md](../steering.md).

**Fix.** Each feeder's last whole report is kept. The votes say how many of the unheard are alive. Devices without a report count as the mean of their class, corrected by how their power moves with their orders. `status` says UNCONFIRMED under 90% of headroom coverage.

**Tests.** `devices_that_go_unheard_and_obey_are_not_made_up_for`, `an_unheard_feeder_counts_as_what_it_was_and_not_as_the_others`, `devices_that_report_no_headroom_count_as_what_they_give`. The model in `crates/controller/tests/steering` drives the new interface, so its tests were not run against the old code. The cases on real clusters that first showed the bug fail on 0.3.0, and pass now.

**Cost, and what is left.** A device that sends neither readings nor votes, and still gets commands, can't be told from one without power. It is made up for after 10 s, and so gives too much until its subscription ends, within 100 s. Devices without a report that are far larger than the others overshoot for the first 3 s of the first step.
