# restore-drops-doubt-of-list

**Showed:** an object was gone with its list. After a restore no loss named it.

**Found by** a tester of the operator's tools.

**Cause:** the audit dropped the doubts that a rebuild turns into losses. It also forgot the losses that the manifest had recorded since the backup.

**Fix:** it passes both on to the catalogue.

**Tests:** `a_restore_names_the_losses_since_its_backup_and_an_object_that_is_gone_with_its_list`.

**The object's return.** The loss stayed when the object was put back. Every listing now takes over this cluster's unknown objects from before a restore, which also covers a store that was still
filling at the audit. The catalogue keeps the list's name, which has the count and checksum of its files, and withdraws the loss once its own files give that name. The tests are
`an_object_that_was_gone_with_its_list_at_a_restore_withdraws_its_loss_when_it_is_put_back` and `files_that_a_store_lists_only_after_the_audit_are_taken_over_too`.

**Cost:** until then the loss covers the list's six hours. The missing file may be a supplement of any period in them, so nothing narrower is known.
