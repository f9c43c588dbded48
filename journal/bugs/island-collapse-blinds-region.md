# island-collapse-blinds-region

**Found by** a tester of the control loop. A feeder with 60 of a region's 100 meters became an island, was at 49 Hz for 3 s, and went dark. The other 40 said 50 Hz throughout, and had no command for 58 s.

**Cause.** The island's majority moved the estimate, which made the 40 dissenters. A dissenter has no say until it agrees again, and in the poll of all members the dark ones count against any move for 60 s.

**Tried and undone.** If most of the members that were alive had no say, and those heard proved that the activation had lost its cause, the estimate started again from 50 Hz.
Dissenters within 100 mHz of that got their say back. It ended the gap, and caused [known-liars-reverse-activation](known-liars-reverse-activation.md).
By their votes, honest meters beside a dark island look just like liars beside an outage. A narrower band is no cure, since FCR-N has no deadband.

**Fix.** Once there is no estimate, and under a quorum of the living members have a say, those heard may take the estimate back towards 50 Hz, and no further. Whoever then agrees with it has a say again.
A grid is seldom within 20 mHz of 50 Hz. So at an estimate of exactly 50 Hz, which asks for no response, dissenters within 100 mHz count towards the quorum, still without a say.

**Left, and no rule can end it.** Survivors that call for a response which the dark majority did not, for a larger one or for the opposite one, are followed only after 60 s.
Their votes are exactly those of liars beside an outage, whom `known_liars_that_come_to_outnumber_the_honest_meters_move_nothing` and `liars_beyond_an_activation_do_not_uphold_it` forbid that.

**Cost.** Known liars that are left alone can lower a response, or keep it up at that lower level, where the devices would have gone to their default. Each device still checks it against its own meter.

**Tests:** two in `crates/controller/tests/quorum.rs`, and the case `island-collapse-blinds-region`.
