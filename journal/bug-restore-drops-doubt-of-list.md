# restore-drops-doubt-of-list

**Showed:** an object was gone with its list. After a restore no loss named it.

**Found by** a tester of the operator's tools.

**Cause:** the audit dropped the doubts that a rebuild turns into losses. It also forgot the losses that the manifest had recorded since the backup.

**Fix:** it passes both on to the catalogue.

**Tests:** `a_restore_names_the_losses_since_its_backup_and_an_object_that_is_gone_with_its_list`.

**Left:** such a loss covers the list's six hours, and stays if the object is put back, since nothing says that it is the one.
