# outsized-park-stays-overloaded

**Found by** a tester of the fixes. It came with the fix of [wrong-unit-curtails-feeder](wrong-unit-curtails-feeder.md).

**Shows:** a true park of 300 kW is on a feeder of 100 kW, with 19 homes that draw 3 kW and have batteries of 10 kW. The feeder feeds in 140 kW for good, at an order of 21%. Before that fix it was held at 96 kW. It takes no fault and no wrong figure.

**Promise:** by `docs/internals/control.md`, an overload ends, or has the full order, 2 s after the loads show it.

**Cause:** `relief_beside_outsized` caps the relief at what the line would bear if the park were nothing. That cost was thought to need a park of ten times the default limit, and this one has 3.75 times. So a possible overload is traded for one that the loads show.

**Test:** the case `outsized-park-stays-overloaded`.

**Fix:** the cap is gone. It bit exactly where a real park and [a false one](wrong-unit-curtails-feeder.md) need different orders. `its_feeder_gets_just_the_relief_that_a_real_park_needs` tests it too.
