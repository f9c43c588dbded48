# direct-devices-lag-swings

**Open. Found by** random scenarios 41023 and 41032, on an idle machine.

**Shows:** 12,000 direct devices in two or three regions, on two relays, lag a swing by about 200 to 240 ms at p99. Steps take up to 90 ms, and 108 at the swing's end. That is a fifth more than the 10,000 devices that a relay should have.

**Cause:** in a swing each region gets a change every 20 ms, and a pass through all listeners takes 48. A relay serves slow links first, across all regions. A region that has got to its quick links
then waits while the others start again with their slow ones, for up to 300 ms.

**Tried, and undone:** serving first whichever region has waited for more whole passes. In the two runs with the simulator on time, the lag fell to 120 and 103 ms, which is still late.
Those runs also had a step of 121 and of 102 ms, and the machine was too busy to tell whether the change caused that.

**Test:** `known_direct_devices_lag_swings`.
