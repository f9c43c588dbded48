# A disk that withdrew a loss and then failed again left no loss

**How it showed.** A tester of the late fixes mounted one of two lost disks after their time was sealed, and lost it again before its supplement. 82 acked readings were missing, unmarked.

**Cause.** For sealed time the catalogue kept only a doubt, of the kind that ends when its witness goes.

**Fix.** That doubt is now of the kind that becomes a loss (`core/src/catalogue/logs.rs`). So removing the gateway meanwhile also needs `--force`.

**Test.** `a_loss_is_named_again_if_the_log_that_withdrew_it_goes_before_its_supplement` in `coordinator/tests/machine/logs.rs`, which failed before.

## If both logs come back

**Found by** a review of that fix. The first log's return made the catalogue forget the second. If the first went again before its supplement, the loss was named for good, though the second had the readings.

**Fix.** A withdrawn loss keeps its tenures, unlisted, until they are safe. The second log becomes a holder of them, and takes over the doubt if the first goes.

**Test.** `two_logs_that_come_back_stand_in_for_each_other_until_one_has_supplemented`, in both orders.
