# cut-backup-called-sound

**Found by** a tester of the operator's tools.

**Showed:** of 88 copies that were cut at the end of a record, 53 lacked orders and were "a sound backup".

**Cause:** any beginning of a log is a log, and a backup was a plain copy.

**Fix:** a backup's first record states its length. `backup` refuses a shorter one, and a coordinator takes it for damaged. A file that states no length still restores, but is no longer called sound.

An end mark would not do, since a cut file would look like an old backup. A new kind of record would keep 0.5.0 from restoring the backup that is taken just before an upgrade.
So the length follows the format's number in the same record, where old readers pass over it.

**Test:** `no_cut_backup_is_called_sound_or_restored`, at every byte.

**Also:** the file that `rebuild` writes formed an empty cluster if it was cut within its first three bytes, [or if its write failed](failed-rebuild-forms-empty-cluster.md).
