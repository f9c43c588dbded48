# roll-cannot-renew-ended-key

Found by a tester of the operator's tools. It is a regression, from the fix of [old-key-holder-keeps-region](old-key-holder-keeps-region.md).

**Shows:** one controller misses step 2 of `rotate command`. The roll of step 3 stops after the first relay, with `controller:1 signs with a key that devices refuse`.
`deploy/machines roll DIR controller:1`, which would give it its key, waits for the same reason and exits 2. The regions stay without a standby until the operator copies the file by hand.
Before the fix, the roll went on and mended the controller.
If both controllers have missed step 2, the roll stops with none of 8 devices commanded. Before the fix it ended with all of them commanded.

**Promise:** keys rotate by `rotate` and `deploy/machines roll` (`docs/operate/keys.md`).

**Cause:** the script skips `status --wait` only for a node that is down. Its `install` copies the file, but doesn't restart a node that runs.

**Fix:** `deploy/machines` doesn't wait for a controller whose key has ended, or a gateway whose full disk is all that is amiss.

**Test:** the case `roll-cannot-renew-ended-key`.
