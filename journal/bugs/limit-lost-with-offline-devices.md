# limit-lost-with-offline-devices

**Found by** a tester of devices and clients.

**Showed:** when 40% of a limited feeder's devices lost their links and reverted, it stayed at 128% of its limit.

**Cause:** the heard load, which is after relief, was scaled up to all devices. So the missing ones were taken to give relief too.

**Fix:** a feeder's own votes say how many of its devices still obey. The others count with the mean demand, and no relief.

**Test:** `the_rest_give_the_relief_of_devices_that_go_offline`.

**Cost:** devices that are switched off look the same, so a feeder with many of those gets more relief than it needs.

**Left:** in a large region few of a feeder's devices vote, so their count is off by about a tenth. With under 8 members it is not used.
