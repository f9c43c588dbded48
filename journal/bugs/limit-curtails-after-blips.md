# limit-curtails-after-blips

**Found by** the outside check. It was never released.

**Showed:** half of a limited feeder's devices lost their links for 0.6 s, every 2 s. The feeder fell to 76% of its limit, and in the model to 22%, for a minute.

**Cause:** a device that had not voted for 700 ms counted as giving no relief, though it holds its order for 2 s. When it came back, the earlier demand was worked out again with the larger number of devices.
Each such overload that never was doubled the time of release.

**Fix:** a device counts until its order has lapsed, and a demand keeps the number of devices of its own time.

**Test:** `outages_that_are_shorter_than_the_hold_change_nothing`.

**Cost:** relief for devices that stay offline begins when they revert, and not 1.3 s before.
