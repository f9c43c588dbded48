# chargers-swing-at-limit

**Found by** an outside test of 0.6.0.

**Shown.** Eight chargers with their meters in step swung their feeder between 55% and 98% of its limit, every 10 s, for good.

**Cause.** The first guess was that the controller gives up on slow cars too soon. The commands showed otherwise: they jumped from 546 to 1,000 for 150 ms in every 2 s. The meters were all unheard for that long, so the headroom that holds a command fell to 0 and grew again.
The controller took it for new, and doubled the relief to stand in for it. A charger then held such a jump for 5 s.

**Fix.** A slow meter that is not overdue still counts as holding its command. The feeder stays at 97 to 98%.

**Test.** The case of this name.

**Cost.** None. The feeder still dips to 55% once, just after relief begins.
