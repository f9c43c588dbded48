# known-liars-reverse-activation

It came with the fix of [island-collapse-blinds-region](island-collapse-blinds-region.md).

**Found by** a tester of the fixes to control.

**Showed:** the grid was at 49.8 Hz, and 25 of a region's 100 meters kept saying 50.09 Hz. The fleet gave 225 kW. When the other 75 lost their uplinks, it drew up to 109 kW more than its baseline, and went the wrong way for as long as it was watched.
0.5.0 stops commanding there, so devices take their safe defaults.

**Promise:** a quarter of a region's meters may lie in any way without starting an activation.

**Cause:** `Members::start_over` gives their say back to all dissenters within 100 mHz of 50 Hz. But the default droop begins at 20 mHz, and FCR-N is full at 100. Left alone, those meters prove their own value.

**A wrong guess:** the median order was 0, so the estimate seemed to rest at 50 Hz. That was only the honest devices' own check, which the liars pass.

**Test:** the case `known-liars-reverse-activation`.

**Fix.** That change is undone, so dissenters stay silent when the other meters go dark.
