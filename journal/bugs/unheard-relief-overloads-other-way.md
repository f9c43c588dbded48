# unheard-relief-overloads-other-way

**Found by** a tester of orders and the clients' record, in 0.5.0.

**Showed:** 35 of 50 relieved batteries lost their uplink. Their feeder of 25 kW then fed in 75 kW.

**Cause:** relief was sized for the 15 that were seen to obey, and all 50 obeyed it.

**Fix:** relief is at most what takes the feeder to 97% of its other limit if all obey that may. The new test also showed the old guard to be wrong: it held the room without the stopped devices against a headroom that still had them, so relief *fell* for 1.6 s, to 113% of the limit.

**Test:** `relief_does_not_reach_the_other_limit_through_devices_that_obey_unheard`, in `crates/controller/tests/steering/silence.rs`.

**Cost:** if most of a feeder's headroom is truly offline, no order is right for both cases. The feeder then stays overloaded until their tickets end, which takes as little as 9 s on such a feeder.
