# second-restore-hides-readings

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** a restore ran on the gateways' old folders, and was repeated on their real disks, with new disks for the aggregators. 108 of 108 readings that were acked in between were gone, and nothing was `stale`.

**Cause:** the operator gave up both committed folders unseen, and the folders in their place had all that the backup expected.

**Fix:** if two gateways show logs in other folders than their committed ones, the time from those logs' ends to the restore is a `possible` loss at once, as in [unwitnessed-setback](unwitnessed-setback.md).

**Price:** a restore for which the gateways' folders were copied to new disks names its outage as a possible loss. A copy doesn't say how old it is.

**Tests:** the case of this name.
