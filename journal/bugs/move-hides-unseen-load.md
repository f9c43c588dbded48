# move-hides-unseen-load

**Found by** a tester of the core. It came with the fix of [replaced-devices-curtail-feeder](replaced-devices-curtail-feeder.md).

**Shows:** one running battery is moved off a feeder, and follows at once. Within two minutes, a site of 8 kW that has reached only relays goes offline.
A setpoint then pushes the feeder of 20 kW to 137%. Revoking running devices does the same.

**Promise:** control.md, "for 10 minutes it counts what the device last drew", and no order takes a feeder past 97% of its limit.

**Cause:** while `Feeder::leaving` is above 0, `on_claims` passes no load. So `Uncounted::on_ended` finds nobody lacking, and doesn't lower `departed` when the moved device leaves the census.
The site's ticket is later taken for that device's.

**Fix:** a ticket whose device said that it lacks acks is never taken for a departed one's. One that reaches only relays says so within 3 s of its start.

**Test:** the case of this name, which the tester saw fail without the fix.
