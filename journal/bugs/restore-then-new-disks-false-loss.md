# restore-then-new-disks-false-loss

**Showed:** soon after a restore, two gateways got empty disks in turn, each with two copies of everything. A loss of every feeder was named.

**Found by** the outside check.

**Cause:** the fix of `restore-hides-loss` counted any two logs that were lost before the undone time was sealed.

**Fix:** only a log that is gone at its first check after the restore counts. What the others have is compared or sealed within seconds.

**Tests:** `disks_that_are_replaced_in_turn_soon_after_a_restore_are_no_loss`.
