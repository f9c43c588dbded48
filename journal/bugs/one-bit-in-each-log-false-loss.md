# One bad bit in each of two logs, in different blocks, was a loss for good

**Found by** a tester of the gateways' fixes, who flipped the bits in a stopped cluster. The logs mended each other, and the loss stayed.

**Cause.** The first gateway to be checked left its whole tenures. The second was then the only holder, and its bad block counted as lost.

**Fix.** A gateway that can tell where its lost blocks were leaves only that time of those feeders (`core/src/catalogue/edit.rs`, `lose_log`).

**Test.** `of_two_damaged_logs_only_what_both_lack_is_lost` in `coordinator/tests/machine/logs.rs`.

**Left.** Damage that no index covers [can't be placed](false-loss.md#what-cant-be-known).
