# Three tests that relied on a bug

**`such_a_removal_waits_for_no_neighbour_that_is_lost_or_drained_nor_if_forced_on_a_gateway_that_is_down`**, in the coordinator's `machine/sealing.rs`.
Its first part demanded that an unforced removal go through once the neighbour has been away for ten minutes, which [leaves readings in one site](../one-test-for-a-removal.md).
It now demands that the removal is refused for the same time, and goes through once the neighbour is drained. Its name has lost "lost or".

**`a_restored_cluster_starts_stopped_and_a_restarted_one_does_not`**, in `orders/backup.rs`.
It made a coordinator's torn log by cutting a backup, and demanded that `backup --data` call the rest sound. That would launder [a cut backup](../bugs/cut-backup-called-sound.md).
It now tears a coordinator's real log, with the same three assertions, and also demands that the cut backup is refused.

**`the_token_that_a_subcommand_presents_is_good_for_nothing_else`**, in `api/tokens.rs`.
It led a subcommand to its listener by an edit of the cluster file, which [no longer misleads one](../bugs/stop-needs-cluster-file.md). Its folder now has only the keys of `admin/`. No assertion has changed.
