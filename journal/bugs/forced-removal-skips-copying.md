# forced-removal-skips-copying

**Showed:** `node remove --force`, as the refusal of a last site's drain advises, removed a running gateway before its files were copied.

**Found by** a tester of the operator's tools.

**Cause:** force skipped the whole check of the copies.

**Fix:** it skips only the refusals that ask for it. Entries of earlier releases replay as they did.

**Tests:** `force_removes_no_running_gateway_before_its_files_have_two_other_copies`.

**Cost:** to remove a gateway whose files have no room elsewhere, stop it first.
