# island-collapse-blinds-region

**Found by** a tester of the control loop. A feeder with 60 of a region's 100 meters became an island, was at 49 Hz for 3 s, and went dark. The other 40 said 50 Hz throughout, and had no command for 58 s.

**Cause.** The island's majority moved the estimate, which made the 40 dissenters. A dissenter has no say until it agrees again, and in the poll of all members the dark ones count against any move for 60 s.

**Fix.** If most of the members that are alive have no say, and those heard prove that the activation has lost its cause, the estimate starts again from 50 Hz.
Dissenters get their say back if they are within 100 mHz of that, or between it and the old estimate.

**Not chosen:** giving every dissenter its say once they are all that is heard. Known liars would then start an activation in any outage, which the tests with liars forbid.
So if the rest of the grid is over 100 mHz off on the other side, the region still waits those 60 s.

**Test.** `an_island_that_goes_dark_leaves_the_estimate_to_the_others` in `crates/controller/tests/estimator.rs`.
