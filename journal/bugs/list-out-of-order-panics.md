# A list whose files overlap made `rebuild` panic

**Found by** the fuzz target `records`. It takes a list that is wrong under a valid checksum.

**Cause.** Files that no list has were checked against their neighbours, and listed ones were not.

**Fix.** Both go through the same check. A file that fits no period is left out, and its time is named as a loss.

**Test.** `listed_files_that_fit_no_period_are_left_out_and_named`, and the fuzzer's inputs, which failed before.

The target `history` found sums of absurd totals that overflow. A release build wrapped them already, and now every build does.
