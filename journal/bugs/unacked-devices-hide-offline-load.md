# unacked-devices-hide-offline-load

**Found by** a tester of the core, in a record of random cuts and demands.

**Shows:** a site of 12 kW is offline, and its feeder's limit of 20 kW allows for it. Four batteries reach only their relays, and draw 200 W more each. A setpoint then pushes the feeder to 145%, where it stays.
Relief falls short in the same way, at 113 to 121%. 0.5.0 has it too.

**Promise:** control.md, "for 10 minutes it counts what the device last drew", and no order takes a feeder past 97% of its limit.

**Cause:** `controller/src/steering/turnout.rs`, `told_or_last_w`, replaces the telling devices' share of the load's silent draw by their word. That share goes by number, and among all silent devices.
So four small ones take four fifths of the site's draw with them, though `Uncounted` knows what the devices without a ticket draw.

**Fix:** the demand is at least what hellos tell and the devices without a ticket last drew, within the census' total. [mixed-outages-misjudge-demand](mixed-outages-misjudge-demand.md) has the cost, and what is left.

**Tests:** the case of this name, and `devices_that_only_relays_hear_do_not_hide_an_offline_ones_demand`, which was seen to fail without the fix.
