# restore-from-before-rebuild

**Showed:** a rebuilt cluster was restored from a backup of the one before. What it had archived was missing from pages, unmarked.

**Found by** a tester of the operator's tools.

**Cause:** the younger cluster's files were taken for a rehearsal's.

**Fix:** if a cluster was rebuilt after the restored one last wrote, its files that no gateway has are named as a loss, and so are its own losses. They are not
taken over, since a rehearsal beside a cluster that can't write looks the same. `rebuild` asks for a new backup.

**Tests:** `a_backup_from_before_a_rebuild_names_what_was_archived_since_as_lost`.

**Left:** no one cluster serves both those files and what was acked after the restore.
