# ticketless-devices-hide-rising-demand

**Found by** a tester of the core. It is what is left of [ticketless-devices-hide-mute-ones](ticketless-devices-hide-mute-ones.md), whose fix was only for dispatches.

**Shows:** four of a feeder's 20 batteries reach only their gateway, and four others only their relays. Those tell the relays that their demand has risen to 160% of the limit. The feeder gets no relief, though 16 devices obey.

A push errs too: one battery without a ticket hides a site of 5 kW that only relays hear, and takes the feeder to 122%.

**Promise:** control.md, "A device whose readings get no acks tells its baseline to its relays instead", and an overload ends within 2.4 s.

**Cause:** `Turnout::unheard` is the census's seats less the load's devices, so each heard device without a ticket cancels an unheard one that has one. `told_or_last_w` then finds nobody running, and drops their word.

**Fix:** the demand is at least what hellos tell and the devices without a ticket last drew, within the census' total. [mixed-outages-misjudge-demand](mixed-outages-misjudge-demand.md) has the cost, and what is left.

**Tests:** the case of this name, and `nor_do_ones_that_only_the_gateway_hears_hide_what_those_tell`, which was seen to fail without the fix.
