# waiting-inverters-inflate-ffr

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** inverters with no headroom up stated a wait. 30 kW of FFR got 40.5 kW from quick batteries, and the schedule was marked as short and missed. 0.5.1 does the same.

**Cause:** the census had one sum of the waiting headroom, up and down together, and half of it was taken from the quick reserve up. Chargers that wait were taken from it too, although they were never in it.

**Fix:** returns also state the difference of up and down, and the part of the slow classes. See [up-and-down.md](../up-and-down.md). FFR gets 30.0 kW.

**Tests:** the case, `inverters_that_wait_take_nothing_from_the_quick_reserve_up`, and `waits_have_a_direction_and_those_of_release_0_6_0_have_half_of_each`.
