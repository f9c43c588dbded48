# direct-devices-lag-swings

**Found by** random scenarios 41023 and 41032, on an idle machine.

**Shows:** 12,000 direct devices in two or three regions, on two relays, lag a swing by about 200 to 240 ms at p99. Steps take up to 90 ms, and 108 at the swing's end. That is a fifth more than the 10,000 devices that a relay should have.

**Cause:** in a swing each region gets a change every 20 ms, and a pass through all listeners takes 48. A relay serves slow links first, across all regions. A region that has got to its quick links
then waits while the others start again with their slow ones, for up to 300 ms.

**Tried, and undone:** serving first whichever region has waited for more whole passes. In the two runs with the simulator on time, the lag fell to 120 and 103 ms, which is still late.
Those runs also had a step of 121 and of 102 ms, and the machine was too busy to tell whether the change caused that.

**Fixed** by [a deadline for every copy](../direct-devices.md#one-order-for-all-copies), which a new command never puts off. The same fleet lagged by 269 ms before, and by 80 after.

**Test:** `direct_devices_keep_up_with_a_swing_and_at_a_small_relay_do_so_without_their_first_one`.
