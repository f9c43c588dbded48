# second-restore-shows-short-windows

**Fixed. Found by** [an outside check](../checks-of-0.6-saved.md), once.

**Showed:** after [late-mount-after-restore-is-refused](late-mount-after-restore-is-refused.md), the restore was repeated on the real disks, with `use-this-disk`. The 660 readings that were acked in between were in no named loss until they were sealed.
Until then 36 short windows were not `stale`. The export refused.

**Cause:** no memo on the real disks told of the other folders' work, so only the count at sealing showed the lack.

**Fix:** [the aggregators' memos](../aggregators-keep-memos.md) tell. Nothing is acked in between unless the operator has chosen the old folders, and then the second restore names the loss as it checks the disks.

**Test:** the case of this name.
