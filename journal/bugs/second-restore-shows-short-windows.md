# second-restore-shows-short-windows

**Open. Found by** [an outside check](../checks-of-0.6-saved.md), once.

**Showed:** after [late-mount-after-restore-is-refused](late-mount-after-restore-is-refused.md), the restore was repeated on the real disks, with `use-this-disk`. The 660 readings that were acked in between were in no named loss until they were sealed.
Until then 36 short windows were not `stale`. The export refused.

**Cause:** what [restore-undoes-folder-commit](restore-undoes-folder-commit.md) leaves. No memo on the real disks tells of the other folders' work, so only the count at sealing shows the lack.

**Test:** none.
