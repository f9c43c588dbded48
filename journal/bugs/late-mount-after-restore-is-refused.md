# late-mount-after-restore-is-refused

**Fixed. Found by** the [outside checks of 0.6](../checks-of-0.6-saved.md).

**Showed:** both gateways move to new disks after a backup, and their old folders stay under the mounts. Devices are enrolled and revoked. At the restore the disks are not mounted, so the gateways start on the folders that the backup names.
The recovery ended with those folders' roster, and the revocation was undone without a word. When the disks were mounted, the first gateway to move was refused, since its roster had enrolments that the cluster lacked.
With two gateways, acks then stopped. 1,457 of 2,972 acked readings were in no export, which was refused without `--allow-missing`.

**Cause:** a restore [undid the commits of folders](restore-undoes-folder-commit.md), and only the unmounted disks knew of them.

**Fix:** [the aggregators keep memos too](../aggregators-keep-memos.md), and a restore takes the gateways' folders from those. The gateways wait for their disks, as after any other start, and serve on them unasked.

**Left:** if no aggregator runs at the restore, the old folders still serve. The first aggregator to start then marks the roster as lost, and names the loss.

**Tests:** the case of this name, and `a_restore_undoes_no_commit_of_a_gateways_folder_that_an_aggregator_has_a_memo_of`.
