# ticketless-devices-make-dispatch-missed

**Fixed. Found by** a tester of the core.

**Shows:** eight of 40 batteries reach only their gateway, and eight others only their relays. A dispatch of 30 kW is given within 1%. Once the first eight's tickets have ended, it is marked as missed, and stays so.

**Promise:** power.md, "Devices that a window lacks may have given anything", and it is a miss only if all of that range is off.

**Cause:** `aggregator/src/live/delivery.rs`, `unheard`, is the counted headroom less that which was heard. The heard headroom includes devices without a ticket, so each cancels an unheard one that has one.

**Fix:** before it says missed, the verdict allows that each device which is heard to hold no command hides one that the window lacks, at the mean headroom. Whether it is met is judged as before.

**Cost:** a true miss is only unconfirmed if it is within what so many devices could give.

**Not taken:** the gateways' `idle` headroom, which is exact, but comes with the loads, and not for each window.

**Test:** the case `ticketless-devices-make-dispatch-missed`, which was wrong for its finder on the build before.
