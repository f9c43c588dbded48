# unseen-load-lost-with-controllers

**Fixed. Found by** a tester of the core, with [unseen-load-lost-at-takeover](unseen-load-lost-at-takeover.md).

**Shows:** a site of 8 kW has reached only relays, and goes offline. Once its ticket has ended, all of its region's controllers restart. A setpoint then pushes its feeder of 20 kW to 137%.
By the code, so it does if a relay restarts instead, and a device with as much demand starts then.

**Cause:** only controllers keep the demand of such a device, and only the registers that it greeted know it again.

**Fix:** registers keep a seat for ten minutes after its last hello, and the gateway [joins them with its readings](../join-by-seat.md). Controllers [remember no device](../joined-steering.md).
Without loads they use the census' lapsed demand. Telling that from a load's silent devices by sums had looked too risky, and the join makes it needless.

**Tests:** the case of this name, and `new_controllers_leave_room_for_an_offline_site_that_only_relays_had_heard`.
