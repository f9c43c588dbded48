# unseen-load-lost-with-controllers

**Open. Found by** a tester of the core, with [unseen-load-lost-at-takeover](unseen-load-lost-at-takeover.md).

**Shows:** a site of 8 kW has reached only relays, and goes offline. Once its ticket has ended, all of its region's controllers restart. A setpoint then pushes its feeder of 20 kW to 137%.
By the code, so it does if a relay restarts instead, and a device with as much demand starts then.

**Cause:** only controllers keep the demand of such a device, and only the registers that it greeted know it again.

**What could end it:** returns that state the demand of ended tickets, which registers keep for ten minutes. It was not built. A new controller would have to tell that from a load's silent devices,
whose ten minutes end up to two sooner, and [sums do that badly](mixed-outages-misjudge-demand.md). An error would curtail feeders after any controller's restart.

**Test:** the case of this name.
