# restore-from-before-rebuild

**Showed:** a rebuilt cluster was restored from a backup of the one before. What it had archived was missing from pages, unmarked.

**Found by** a tester of the operator's tools.

**Cause:** the younger cluster's files were taken for a rehearsal's.

**Fix:** the gateways' [memos](../restore-memos.md) name the cluster that they have served, which a rehearsal's gateways never show to the real one. Its files are taken over, with those that it inherited, and
its losses. `rebuild` asks for a new backup all the same.

If no gateway has kept its disk, the archive alone can't tell that cluster from a rehearsal beside one that could not write. Its files are then named as a loss, and `rebuild` is the
tool: there is no unarchived reading left that a restore would save.

**Tests:** `it_takes_that_over_if_its_gateways_have_served_the_last_rebuilt_cluster`, `a_backup_from_before_a_rebuild_names_what_was_archived_since_as_lost`.
