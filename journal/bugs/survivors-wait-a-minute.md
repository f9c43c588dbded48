# survivors-wait-a-minute

**Open.** It is what [island-collapse-blinds-region](island-collapse-blinds-region.md) has left.

**Shows:** 60 of 100 meters are on an island at 50 Hz, while the grid is at 49.8 Hz. The island goes dark. The other 40 get no command for 60 s.

**Why it stays:** 40 liars beside an outage of the 60 honest meters send exactly the same votes, and `known_liars_that_come_to_outnumber_the_honest_meters_move_nothing` forbids following those.
Following the survivors [was tried](known-liars-reverse-activation.md), and let liars reverse a response. Going by feeders is no way out, since liars may be whole feeders too.
A shorter wait only trades one fault for the other, and this one leaves the devices in their safe default.

**Test:** `known_survivors_wait_a_minute`.
