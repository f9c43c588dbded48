# returned-readings-stay-marked

**Found by** the work on [made-up-loss-stays](made-up-loss-stays.md), whose fix left it.

**Shows:** both copies of a sealed file are lost. A removed gateway returns with all its readings, and some that were never acked. A `possible` loss stays, and pages of that time stay `stale`.

**Cause:** all that is left of the file is a count and a sum of hashes. A log with all its readings and one more can't be told from one that lacks one and has two more, short of trying subsets.

**Fix:** the leader gives the lost file's seal to the first gateway that supplements it. A log's unconfirmed commits are at its end, so that gateway looks among its last blocks for those without which the rest adds up to the seal (`store/src/sealed/extras.rs`).
It leaves them for a second supplement. The first then has the lost file's fingerprint, which withdraws the loss as before.

**Weighed:** letting the catalogue keep a removed gateway's tenures. They would say that the loss is over, but not which readings the `final` windows had counted.

**Cost:** a new kind of message, which 0.5.0 drops.

**Left:** [several-returned-logs-stay-marked](several-returned-logs-stay-marked.md).

**Tests:** the case `returned-readings-stay-marked`, which failed before, and `blocks_are_extra_only_if_the_rest_is_the_lost_file`.
