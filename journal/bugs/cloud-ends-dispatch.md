# cloud-ends-dispatch

**Open. Found by** an outside test of the fixes after 0.6.0. 0.6.0 has it too.

**Shows:** Four solar inverters of 4 kW gave a dispatch of -1.6 kW, and then a cloud halved the sun. After 25 s they gave 0 W, under caps of 3,200 W, while the region showed 8 kW of reserve. The same dispatch is met if the cloud comes first.

**Cause:** From reading. `Follower::claim` offers the headroom of the 2,000 W that it shows, and `Follower::steer` applies the order of 20% to the old 4,000 W. So it claims headroom that no order under about 50% moves.

**Since then** a capped inverter claims its old baseline again, as in 0.6.0, to end [passed-cloud-doubles-dispatch](passed-cloud-doubles-dispatch.md). So the cloud counts as delivered power, and the cap still does nothing: 0 W given, 8,063 W shown as delivered and 16 kW as reserve. Steering by the cloudy power would hide the sun's return, so a fix needs a way to look behind a cap.

**Test:** `audit/cases/homes/cloud_ends_dispatch.py`.
