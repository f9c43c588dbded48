# tripped-feeders-end-control

**Fixed. Found by** an outside test of 0.6.0, also as `trip-at-step-ends-control`.

**Showed:** when most of a region's feeders tripped and the frequency stepped, the rest got no command for a minute. With 160 of 200 feeders off and a step 0.5 s later, all 2,000 running devices reverted, in 3 runs of 3.
With 60% off at the step, 5 regions of 12 never answered. Commands once returned after 60.4 s.

**Cause:** `judge_feeders` counted a silent feeder's last vote as agreement, with its whole weight. The survivors became dissenters 20 ms into the step, and stayed so while the event lasted.

**Fix:** only feeders that have agreed since a feeder began to stray count against it. That had also been the only guard against liars beside a stall, which now has [one of its own](../who-is-still-there.md).

**Cost:** a pass over the region's feeders for each move of the estimate.

**Tests:** `the_meters_that_are_left_answer_a_step_however_and_whenever_the_others_went_off`, and the cases `tripped-feeders-end-control` and `trip-at-step-ends-control`.

**Left:** [step-beside-outage-is-late](step-beside-outage-is-late.md).
