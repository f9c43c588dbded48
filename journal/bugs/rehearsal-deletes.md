# rehearsal-deletes

**Showed:** a rehearsal with a shorter retention deleted 27 of the real cluster's 36 objects within 25 s.

**Found by** a tester of the operator's tools.

**Cause:** the real cluster was spared only if it had written a manifest since the rehearsal began.

**Fix:** an older cluster counts as running until it has been silent for a week, from the rebuild on. A cluster writes its manifest again after six hours even
if nothing has changed.

**Tests:** `a_rebuilt_cluster_deletes_what_the_older_one_keeps_only_after_a_week_of_its_silence`.

**Cost:** after a real rebuild, expired objects stay for up to a week.
