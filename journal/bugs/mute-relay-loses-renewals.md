# mute-relay-loses-renewals

**Found by** deterministic seed 20656, whose check was then loosened, and again by a review of such tests.

**Showed:** beside a relay that reaches its controller and no device, direct devices lost every other renewal until hellos had told the other relay. A feeder's new bounds travel in renewals, and so came 150 ms late.

**Cause:** the two relays [took turns](../direct-devices.md#renewals-by-turns) with renewals.

**Fix:** both send each renewal, the second in its spare time, as in a ramp. The turns are deleted, and so is the exception for devices that had just greeted. Controllers still name a turn, for relays of 0.5.0.

**Cost:** a direct device gets 6.3 renewals a second again, where it got 3.3, and relays send that many more. Devices behind concentrators never had turns.

**Since then,** renewals that say nothing new are [saved on again](../thrift.md). New bounds still come from both relays.

**Test:** the simulation owes every device each command that orders anything new (`world/timeliness.rs`), and plays that seed.
