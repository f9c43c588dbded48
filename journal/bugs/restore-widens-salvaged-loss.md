# After a restore, a file that had been salvaged counted as wholly lost for good

**Found by** a tester of the gateways' fixes, who restored a backup from before the damage. A loss of one block became one of 152.

**Cause.** It came with the fix of [salvage-ends-mending](salvage-ends-mending.md). A salvage that gave the readings of a listed file reported nothing, and the restored catalogue knew that file, but not what it lacked.

**Fix.** Such a salvage reports the listed file as its outcome (`store/src/sealed/salvage.rs`).

**Test.** `a_salvage_that_the_catalogue_has_forgotten_narrows_the_loss_again_without_another_file` in `coordinator/tests/machine/sealing.rs`.
