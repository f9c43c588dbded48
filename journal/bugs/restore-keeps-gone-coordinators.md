# restore-keeps-gone-coordinators

**Found by** a tester of the operator's tools.

**Showed:** a backup of five coordinators was restored on three, which started 0.15 s apart. The map kept the five, so the loss of one more stopped control.

**Cause:** the first coordinator wrote the config's voters into its log. A later one saw no difference left, and its `Boot` entered the restore without them.

**Fix:** a restore names the config's coordinators also when the log has them already (`raft/guard.rs`, `bar`). That also covers a crash between the two steps.

**Test:** `a_backup_whose_voters_were_replaced_gets_those_of_the_config`.
