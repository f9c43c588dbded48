# island-collapse-blinds-region

**Open.**

**Found by** a tester of the control loop. A feeder with 60 of a region's 100 meters became an island, was at 49 Hz for 3 s, and went dark. The other 40 said 50 Hz throughout, and had no command for 58 s.

**Cause.** The island's majority moved the estimate, which made the 40 dissenters. A dissenter has no say until it agrees again, and in the poll of all members the dark ones count against any move for 60 s.

**Tried and undone.** If most of the members that were alive had no say, and those heard proved that the activation had lost its cause, the estimate started again from 50 Hz.
Dissenters within 100 mHz of that got their say back. It ended the gap, and caused [known-liars-reverse-activation](known-liars-reverse-activation.md).
By their votes, honest meters beside a dark island look just like liars beside an outage. A narrower band is no cure, since FCR-N has no deadband.

**To try:** let such dissenters take the estimate back towards 50 Hz, but never beyond it, until the dark members are forgotten or return.
