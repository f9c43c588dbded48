# unseen-load-erased-by-another

**Found by** a tester of the core, in the fix of [unseen-offline-load-is-forgotten](unseen-offline-load-is-forgotten.md).

**Shows:** a site of 8 kW has reached only relays, and goes offline. Its feeder's limit of 20 kW allows for it. Then one battery is switched off, and when its ticket ends a setpoint pushes the feeder to 137%, where it stays.
A battery that is cut from its relays does the same. So does a second site that is switched on.

**Promise:** control.md, "for 10 minutes it counts what the device last drew", and no order takes a feeder past 97% of its limit.

**Cause:** `controller/src/steering/uncounted.rs`. `on_load` forgets all of `unseen` when a load has one more device without a ticket, whatever that draws. `follow_unseen` takes any new ticket for a returning device's, though returns say which are (`returned_w`).

**Fix:** `steering/unseen.rs` lowers that demand only for devices of which relays know that they are back. A return is first taken for that of another device without a ticket.
Such a doubted part, or all of it once a load has a device too many, counts only as far as the census' total allows.

The new test showed three more ways to lose the site, which are mended too: while its ticket still lived, when another's ended first, and when it came back unheard. [Some are left](mixed-outages-misjudge-demand.md).

**Tests:** the cases `unseen-load-erased-by-another` and `unseen-load-erased-by-newcomer`, and `and_whatever_befalls_another_device`, which was seen to fail without the fix.
