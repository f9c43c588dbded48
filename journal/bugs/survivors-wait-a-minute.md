# survivors-wait-a-minute

**Fixed,** as far as it can be: the wait stays, and is now explained. It is what [island-collapse-blinds-region](island-collapse-blinds-region.md) has left.

**Shows:** 60 of 100 meters are on an island at 50 Hz, while the grid is at 49.8 Hz. The island goes dark. The other 40 get no command for 60 s.

**Why it stays:** 40 liars beside an outage of the 60 honest meters send exactly the same votes, and `known_liars_that_come_to_outnumber_the_honest_meters_move_nothing` forbids following those.
Following the survivors [was tried](known-liars-reverse-activation.md), and let liars reverse a response. Going by feeders is no way out, since liars may be whole feeders too.
A shorter wait only trades one fault for the other, and this one leaves the devices in their safe default.

**Fix:** the region looked like one whose controller had failed. Controllers now report why they have no estimate, and `status` and the API show it as `no_estimate`.

**Test:** `outvoted_meters_that_are_left_bring_no_command_for_a_minute_and_that_is_said` plays both worlds. Neither gets a command for 59 s, and both get the reason.
