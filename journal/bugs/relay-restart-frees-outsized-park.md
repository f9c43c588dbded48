# relay-restart-frees-outsized-park

**Found by** a tester of the fixes. It came with the fix of [wrong-unit-curtails-feeder](wrong-unit-curtails-feeder.md).

**Shows:** a park of 300 kW is curtailed to its feeder's limit of 140 kW. After both relays have restarted, the feeder is over for 14 to 18 s, at about 183 kW, although all devices are commanded and heard. Before that fix it stayed at 135 kW.

**Promise:** by `docs/internals/control.md`, an overload ends, or has the full order, 2 s after the loads show it.

**Cause:** `relief_beside_outsized` takes `claims.outsized`, which has the park once, from `turnout.most`, which has it twice while the lost registers count. So the homes seem to have the park's headroom too, and the relief is capped for that.

**Fix:** that cap [is gone](outsized-park-stays-overloaded.md).

**Test:** the case `relay-restart-frees-outsized-park`.
