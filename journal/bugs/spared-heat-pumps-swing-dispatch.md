# spared-heat-pumps-swing-dispatch

**Open.** Found by a tester of the fixes to dispatches and limits. It came with [the fix for silent devices](../silent-devices.md).

**Showed:** a feeder of 12 heat pumps with a lag of 8 s and one of 12 batteries gave 30 kW. Three pumps lost their uplink, and went on obeying. The region went to 150% of its dispatch, and to 60% when they were heard again.
It was over 20% off for 7 s. 0.5.0 stays between 100 and 115%.

**Breaks:** a dispatch is met within 5% from 20 s on, and stays under 140%.

**Cause:** `Steering::allot` moves a doubtful feeder's whole part to the others in one command, and back in another. Batteries follow at once, while heat pumps ramp.
The dispatcher's lead makes up for ramps only after the region's order has changed, and here it hasn't. Three silent devices so move the power of all twelve.

**Test:** the case of this name.
