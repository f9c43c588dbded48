# move-curtails-beside-unacked

**Found by** a tester of the core. 0.5.0 doesn't have it.

**Shows:** four of a feeder's 20 batteries reach only their relays. Four others are moved to another feeder, and follow. The rest want 80% of the limit, and are curtailed to about 50% until the first four reach their gateway again.
A revocation does the same, and so do four devices that are just switched off and still have tickets.

**Promise:** control.md, a feeder gets relief only for a demand beyond 97% of its limit, and then stays between 80% and 100%.

**Cause:** for a moment a load has devices that the census has dropped. `Uncounted::on_load` keeps that surplus in `silent`, so the four unacked devices pass for ones without a ticket, and count twice.
`Turnout::is_known` is then false, so no later load mends it.

**Fix:** for two minutes after a seat has ended, that number falls with the devices that a load drops.

**Tests:** the case of this name, and `move-curtails-beside-offline`. The tester saw both fail without the fix.
