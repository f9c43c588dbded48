# stream-keeps-long-tickets

**Found by** a tester of the fixes to control.

**Showed:** a stream asked 60 kW of 80 batteries in a region without a schedule, and half of those on each feeder died. The rest gave 30 kW for 40 s, and 60 kW only after a minute. Under `dispatch`, that took 10 s.

**Promise:** a dispatch is met within 5% from 20 s on. [Short tickets](../silent-devices.md) are how a small fleet makes up for scattered dead devices.

**Cause:** a relay shortens tickets if its map has a dispatch or schedule for the region (`has_watts`). But relays are not told of a map in which only a stream's setpoint has changed (`only_streams`), not even of the first.

**A wrong guess:** that a reboot of all devices after the order would spare the test its wait. A seat's claim lasts as long as its longest ticket, so in its first minute a plain dispatch is as slow.

**Fix:** relays and gateways are told of a setpoint if its region had no dispatch before.

**Test:** `gateways_and_relays_fetch_no_map_for_a_streamed_setpoint_and_stay_up`, and the case `stream-keeps-long-tickets`.
