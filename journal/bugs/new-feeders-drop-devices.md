# new-feeders-drop-devices

**Found by** a tester of the control loop. 60 feeders were enrolled in a region, one file each, about two a second. Up to 74 of the 100 batteries that were there before fell to their safe default.

**Cause.** Each change of a relay's feeders began a new roll for all of them. A command names 24 rolls of a feeder, and a register keeps 64, so good tickets stopped counting.

**Fix.** Newly enrolled feeders get a roll of their own, and the others keep theirs. A minute later a region's rolls become one again. Until then its commands may be split into more parts.

**Tried and undone:** the same for feeders that come from another relay. Two tests of feeders that change relays one by one then failed. Their model names 24 rolls of the whole region, where commands name 24 of each range,
so the change may have been sound. But those tests show that moves need none.

**Test.** `feeders_that_are_enrolled_one_by_one_leave_the_others_few_rolls` in `crates/relay/tests/census.rs`.
