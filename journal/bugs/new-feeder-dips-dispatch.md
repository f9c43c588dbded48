# new-feeder-dips-dispatch

**Found by** a tester of the core, in 0.5.1. Its case passes on 0.5.0.

**Showed:** 40 batteries gave a dispatch of 60 kW, and a new feeder was enrolled with 40 devices that were still off. The region gave 30 kW for 2.3 s, with no fault. Moving 15 running devices to a new feeder gave about 70% for 2 s.

**Promise:** a dispatch is met within 5%.

**Cause:** the fix of [quick-restart-pushes-past-limit](quick-restart-pushes-past-limit.md). `Census::is_young` goes by the age of a feeder's registers, and those of a new feeder are new.
So `Feeder::take_stock` in `controller/src/steering/feeder.rs` takes all its devices to hold an older command, at the region's mean headroom, and the watts are divided among them too. Sold products are divided by the same sum.

**Wrong guess:** that the dark feeder would dip the dispatch again at the restart of one relay or controller.

**Fix:** a controller that has seen a feeder enrolled, or has had an older census of it, knows of every ticket that was counted there. It keeps no room for others. That also ends the same dip when a dark feeder gets new relays.

**Test:** the case `new-feeder-dips-dispatch`, and `a_new_feeder_whose_devices_are_off_takes_no_part_of_a_dispatch`.
