# rebuild-takes-older-roster

**Showed:** with one bit flipped in the newest roster, `rebuild` took the one before, and called the archive complete.

**Found by** a tester of the operator's tools.

**Cause:** the second roster and manifest that were kept were older versions, and no copies. Nothing said which roster the files need.

**Fix:** each is written twice, and the manifest names its roster's version. If `rebuild` still has to take an older one, it says `NOT COMPLETE`, and records a
loss for the time since.

**Tests:** `a_rebuild_that_has_to_take_an_older_record_says_so`.

**Cost:** twice the records.

**Left:** if both copies of the newest manifest are deleted, the one before counts, and `rebuild` shows only its age.
