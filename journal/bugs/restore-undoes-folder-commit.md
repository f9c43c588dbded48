# restore-undoes-folder-commit

**Fixed. Found by** the [stories](../stories.md), in 8 of their first 100 seeds.

**Showed:** a gateway starts on an empty folder, which the cluster can spare and commits. It acks readings there. After a restore it is back on the folder that the backup names, and its partner is dead, or back on an old folder too.
The readings were in no page and no named loss. If the aggregators had missed that time, its windows became `final` without them.

**Cause:** a restore undoes the commits of folders. The old folder has all that the restored catalogue expects, so it passed for whole.

**Fix:** the gateways' memos already name the run of each log. At a gateway's first check after a restore, and with each further memo, the leader asks whether its log has come through the last run that any undone history has seen.
If not, the log counts as lost for the undone time (`Change::WentBack`), and two such logs make a `possible` loss.

**Weighed:** folder ids in the memos. A whole copy on a new disk has another id, so moving two gateways in a restore would have named a loss. Runs also catch a snapshot with the same id, if the gateway has restarted since.
Refusing the old folder instead would save the readings if the other one can still be mounted, but the memo may come after the gateway has been admitted.

The aggregators [now keep memos too](../aggregators-keep-memos.md), and those are heard first, so the old folder is refused unless the later one can be spared.

**Left:** no memo tells, if every node that has saved one since is also gone or back on an old folder. Then only the [aggregators' counts](../no-count-falls.md) show the loss. The loss is not withdrawn if the later folder returns.

**Tests:** `a_gateway_that_is_back_on_the_backups_folder_does_not_pass_for_whole`, and the kept seeds beside it.
