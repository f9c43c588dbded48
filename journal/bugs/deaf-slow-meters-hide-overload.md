# deaf-slow-meters-hide-overload

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** half of a feeder's devices got no commands, and their meters took 2.5 s. The feeder stayed at 101 to 118% under orders below 50%, and had no mark in 24 to 46 of 60 looks.

**Cause:** a reading is heard for 1.7 s. For the rest of its gap a seat counted as obeying, although its last reading held no command.

**Fix:** such a seat stays idle until a newer word: a reading, or a hello with which it boots or joins. The feeder is at 97%. After a stop, a feeder with slow meters is excused for their gap.

| Option | Verdict |
|---|---|
| Keep slow meters heard for their whole gap | Not built. Feedback would judge relief by readings of up to 3 s |
| Any later hello is a newer word | Deaf devices greet every 3.2 s, so about half would still count as obeying |
| Only a hello that says "joining" | Devices that had just booted were made up for: a dispatch reached 123% |
| No excuse after a stop | Readings from the stop passed for refusals, and a relieved feeder fell to 19% |
| Date a load's slow meters apart from its mean age | A dip to 78% after a stop was to go. The relief of sound feeders then wandered by 3%, so it was dropped |

**Cost:** one flag for each seat of a gateway. The load's form is the same, and a gateway of 0.6.0 keeps the bug.

**Tests:** the case, `those_that_get_no_commands_are_not_taken_to_obey_between_their_readings`, `nor_are_they_made_up_for_while_their_last_readings_are_from_a_stop`, and a test of the join.
